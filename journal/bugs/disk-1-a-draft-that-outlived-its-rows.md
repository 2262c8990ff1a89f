# disk-1: a half-made copy in `--cache-dir` could keep purged rows

Status: fixed

**Found by** a model that tested the cache on a local disk, before any release.

**How it showed.** A node removed drafts only in its first listing. One that turned up later stayed until the next start, with rows that a deletion had purged. That takes a volume that is mounted after the node has started, or a killed node that shared the directory.

**Fix.** A draft's name ends with that of its copy, and every listing removes the drafts of blocks that the catalog does not name.

**Test.** `TestADraftThatTurnsUpLaterGoesWithItsBlock`.
