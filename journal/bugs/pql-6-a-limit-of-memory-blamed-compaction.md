# PQL-6: a query that was stopped for the tails' memory at all eight starts was told that compaction had passed it

Status: fixed

**Found by** reading the code. Who read it was not recorded.

**How it showed.** By reading. A slow scan is ended when the flushed commits that it keeps take more memory than the tails have left. After eight starts its 503 blamed compaction, against promise 7.

**Cause.** Both reasons for starting again shared one error.

**Fix.** Such a scan ends with `shard.ErrCrowdedOut`. The query still starts again. If any start ended so and none is left, its 503 names the limit of memory, and what to do.

**Tests.** `TestASlowScanGivesWayOnlyWhenTheTailNeedsItsRoom` (shard), `TestAReplicaSaysWhetherMemoryOvertookAScan` (cluster) and `TestAQueryThatIsCrowdedOutAtEveryStartIsToldOfMemory` (query). It was not run on real nodes.

**Cost.** A replica's `OVERTAKEN` may now fill the field `reason`, which older nodes ignore. The query is refused as before.
