# TAI-3: a live tail may send a line again when its write is retried much later

Status: fixed

**How it showed.** The retry is flushed before the tail reads it, and the tail has sent over 131,072 groups since the first copy. The line comes twice, against P50 and P114. Queries count it once.

**Cause.** A shard could not look for the first copy in blocks that may hold the retry itself, since a block did not say which commit brought a row.

**Fix.** Now it does: see [TAI-2](tai-2-a-tail-that-is-away-closes.md), also for the cost. The tail and the client still remember their last groups. That covers two cases in which the copies are moments apart:
a write with copies on over 16 lanes, and a client that goes on at a node which has the retry and not yet the original.

**Tests.** `TestFollowerLeavesOutAFlushedRetryOfALineFromLongAgo` in internal/logs/logql, which failed before. `TestFollowerReturnsEachLineOnce` now also resumes at random, which empties the tail's memory.
With real processes, the witness's fault `lateretry` (seed 402, three times) broke nothing.
