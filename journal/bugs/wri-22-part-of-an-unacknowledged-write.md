# WRI-22: a repair can make part of an unacknowledged write visible

Status: open

**How it shows.** A record is lost, and so is the correction that says which segments it named. The repair keeps every segment that may have been the record's, and one of those was never committed.
A shard that had flushed the record does not read it again. So only the other shards' rows of that upload appear. The repair reports a loss, and notes that this may happen.

**Cause.** [WRI-9](wri-9-damaged-record-stops-all.md)'s recall cannot tell the two segments apart. To keep neither would lose an acknowledged write that is still in the bucket, which is worse.

**Not tried.** To look for each doubtful segment's rows in the blocks of the shards that have flushed, and to leave out one whose rows are not there.

**Test.** internal/inspect: TestBugARepairShowsAllOfAnUnacknowledgedWriteOrNone.

**Meanwhile.** Send the write again, as after any write that was not acknowledged.
