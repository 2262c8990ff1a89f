# tools-15: a rebuild from the bucket alone brings back rows that had just expired

Status: open

**Found by** a model that tested the operator's tools.

**How it showed.** The checkpoint and the witness were lost within the sweeper's grace, and after the repair an expired line showed again.

**Cause.** Without a checkpoint, a block that waits for the sweeper looks like a live one.

**Fix.** None was tried. To leave such blocks out would lose live rows.

**Test.** `TestBugARebuildFromTheBucketAloneBringsBackNoExpiredRow` is marked.

**Cost.** None.

**What is left.** Keeping the rule in a further object would mend it, and was not tried. Today's objects cannot. In one history the retention was set to a second, and the block has expired. In the other it was set to a year, and the block is live. Only the checkpoint and the witness hold the rule, and the record that proposed the expiry is swept 25 s before the block. From then on the buckets look alike, and P62 has the block kept in the second. Going by that record while it lasts would narrow the window, and was not tried. The rows expire again once the retention is set.
