# TAI-3: a live tail may send a line again when its write is retried much later

Status: fixed

**Found by** whom was not recorded.

**How it showed.** The retry is flushed before the tail reads it, and the tail has sent over 131,072 groups since the first copy. The line comes twice, against P50 and P114. Queries count it once.

**Cause.** A shard could not look for the first copy in blocks that may hold the retry itself, since a block did not say which commit brought a row.

**Fix.** Now it does: see [TAI-2](tai-2-a-tail-that-is-away-closes.md), also for the cost. The tail and the client still remember their last groups, but only for the retries of rows that have expired or been lost.

**Tests.** `TestFollowerLeavesOutAFlushedRetryOfALineFromLongAgo` in internal/logs/logql, which failed before. `TestFollowerReturnsEachLineOnce` now also resumes at random, which empties the tail's memory.
With real processes, the witness's fault `lateretry` (seed 402, three times) broke nothing.

**Tried against the fix.** The test that was marked fails on the commit before the fix. What broke:

- **A tail that went on at a node which had the retry, and not yet the original, sent the line again.** A read whose cursor has commits that its snapshot lacks now starts again as a strong one.
  So a false cursor still waits for nothing. `TestALiveTailThatResumesAtANodeWithOnlyTheRetrySendsTheLineOnce` failed before. Such a poll costs a wait for the bucket, at any consistency.
- **A block listed 16 lanes for a group.** A cursor that held only a later copy got the line again. It now lists 4,096, and a cursor can hold a later one alone only if that many lanes had an unflushed copy at once.
  The lists of a row group are bounded in sum, and lower than before: a row group ends at 32,768 entries, and a merge that would take one past 131,072 ends its block. The format is the same.
  All five cases of `TestBlocksKnowAWriteFromItsCopyOnAnyOfVeryManyLanes` failed before.
