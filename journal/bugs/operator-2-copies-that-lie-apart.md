# operator-2, operator-10: a merge writes two copies of a group into one block

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A backup was copied back over a deletion of some lines, and the 90 other lines then counted 180 for good. And the documented SQL showed 20 lines for a push of 10 that was retried across the upgrade from b2bf69e.

**Cause.** A merge sorts a stream's groups by their last times and keys, and compared only neighbours. A copy that a purge has cut ends earlier, and a copy of format 2 has another key. Scans and the SQL view rely on a block holding a group once.

**Fix.** A merge remembers the serials of the last 30 to 60 s of a stream. If it meets one again, it notes which copy is the best and all their origins, finishes no more blocks, and begins again. A flush brings copies together by their serials.
Until the merge, a scan takes [the copy with the most rows](logs-10-copies-that-differ.md).

Ending the block at the second copy would have needed no second pass, but two blocks would then merge into two for ever.
fsck names a block in which 872a33df has written a group twice, and a repair rewrites it with nothing lost. Until then, or its next merge, it counts those lines twice. lab/sim has such a block: `TestRepairRewritesABlockInWhichAnEarlierReleaseDoubledLines`.

**Test.** `TestAPurgedCopyBesideAWholeOneNeitherDoublesNorHidesALine` and `TestPushesThatShareLinesCountTheSameOnceRetriedAcrossTheUpgrade` in internal/logs.

**Cost.** A merge that meets such copies runs twice. Every merge holds about 30 bytes for each group of a stream's last minute, and a flush sorts its groups a second time.
