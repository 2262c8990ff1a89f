# disk-2: a disk that hung kept a node from exiting

Status: fixed

**Found by** a model that tested the cache on a local disk, before any release.

**How it showed.** With a named pipe in place of a copy in `--cache-dir`, queries went on from the bucket. But the node was still running 45 s after SIGTERM, where the manual promises 25.

**Cause.** The cache waited for all its goroutines, and nothing can interrupt one that is in a call to the disk.

**Fix.** It waits a second for them, which lets a sound disk remove its draft.

**Test.** `TestADiskThatHangsDoesNotKeepANodeFromStopping`.
