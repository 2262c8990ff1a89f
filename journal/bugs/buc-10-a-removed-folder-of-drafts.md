# BUC-10: a local store took no writes once its folder of drafts was removed

Status: fixed

**Found by** whom was not recorded.

**How it showed.** With `file://`, every write failed after `.incoming/` was removed, until some process started.

**Cause.** The folder was made once for each process.

**Fix.** A write that finds it missing makes it again. The store's own directory is not made again, since it may be a disk that is no longer mounted.

**Test.** internal/store/bucket: TestADirectoryTakesWritesAfterItsFolderOfDraftsIsRemoved, which failed without the fix.

**Cost.** None.
