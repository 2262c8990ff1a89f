# SEC-23: a query that had to wait for memory failed, and blamed compaction

Status: fixed

**Found by** whom was not recorded.

**How it showed.** Beside two queries of its tenant that took 5 s each, a third got "compaction has passed the query's snapshot", against promise 7.

**Cause.** It waited for memory, ran at the snapshot from before the wait, and was overtaken. Its next start gave the memory back and waited again, eight times.
A scan that waited on its replica let go of its version meanwhile, with the same end.

**Fix.** A query that has waited moves on to the newest snapshot. A scan keeps its version pinned while it waits.

**Tests.** query `TestAQueryThatHasWaitedForMemoryIsNotOvertakenForThat` and shard `TestAScanKeepsItsSnapshotWhileItWaitsForMemory`. Both failed with that error before the fix.

**Cost.** A waiting scan keeps flushed commits in the tail, as a running one does, and gives way by the same rule. A node without shards makes one more call after such a wait.
