# tools-15: a rebuild from the bucket alone brings back rows that had just expired

Status: limit

**Found by** a model that tested the operator's tools.

**How it showed.** The checkpoint and the witness were lost within the sweeper's grace, and after the repair an expired line showed again.

**Cause.** Without a checkpoint, a block that waits for the sweeper looks like a live one.

**Attempt.** A rebuild without any checkpoint left out the inputs of each surviving proposal to expire, if that was by the marked retention. The marked test still failed: nothing has been swept there, so the row's segment is left too.
The row also came back where the sweeper had taken that record and not yet the block. It was undone.

**Test.** `TestBugARebuildFromTheBucketAloneBringsBackNoExpiredRow` is marked.

**Cost.** None.

**Why no fix is possible.** In one history the retention was set to a second, and the block has expired. In the other it was set to a year, and the block is live. Only the checkpoint and the witness hold the rule, and the record that proposed the expiry is swept 25 s before the block. From then on the buckets look alike, and P62 has the block kept in the second. A further copy of the rule could be an old one that a backup has brought, and would then delete live rows. The rows expire again once the retention is set.
