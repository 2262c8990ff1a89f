# BUC-5: a full disk stopped a `file://` store, and Pail could not free any of it

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** On a disk of 16 MiB, `pail retention 1s` failed, nothing was deleted, and a restarted node never got ready.

**Cause.** Every way to free space begins with a put, and segments could take the last byte.

**Fix.** A directory refuses segments and stamps that would leave less than a reserve: 64 MiB, or a quarter of a smaller disk. Blocks must leave an eighth of that. Records, checkpoints and the witness may take the rest.

**Tests.** internal/store/bucket: TestADiskThatFillsUpRefusesRowsFirstAndTheCatalogLast. The case on a tmpfs of 16 MiB was run again with a real node: after large writes were refused, all 3,135 acknowledged lines were read,
`pail retention 1s` succeeded, and 90 s later the disk was empty and a write got 204.

**Cost.** A `statfs` for each put, and writes are refused that much earlier. If another program fills the disk, room must still be made by hand.
