# tools-15: a rebuild from the bucket alone brings back rows that had just expired

Status: open

**Found by** a model that tested the operator's tools.

**How it showed.** The checkpoint and the witness were lost within the sweeper's grace, and after the repair an expired line showed again.

**Cause.** Without a checkpoint, a block that waits for the sweeper looks like a live one.

**Fix.** None was tried. To leave such blocks out would lose live rows.

**Test.** `TestBugARebuildFromTheBucketAloneBringsBackNoExpiredRow` is marked.

**Cost.** None.
