# series-9: a pair's count differs between a graph and an instant query

Status: fixed

**Found by** a model that tested the fixes to metrics.

**How it showed.** With frequent failovers, 65 of 28,650 steps were off by one. In 872a33df, 11,391 differed.

**Cause.** The fix of [MET-15](met-15-rare-failovers-pass-their-bounds.md) carries a surplus of samples on until it finds one to drop, so that depends on where the query begins.

**Fix.** A sample may be dropped if that leaves a spacing of one and a half scrapes plus the servers' jitter. So each failover can spare its own, and nothing is carried on.

**What is left.** A jitter of up to 2 ms gets no such allowance, since hazard 37 forbids it. Prometheus hides so small a one, but other scrapers may not. Of 1,500 such histories, one has a step that differs.

**Attempt.** Each gap of the first server was settled by itself, by dropping the best of four samples. Graphs then agreed with instant queries. But 8 of 500 seeds of hazard 37 had a spacing that was milliseconds too long, which is [MET-15](met-15-rare-failovers-pass-their-bounds.md) again.
Forgetting a surplus that cannot be dropped at once [put counts off by up to three](mends-1-a-pairs-count-drifts.md).

**The rest.** The exception for a jitter of 2 ms is gone. A pair may thus have a spacing of one and a half scrapes and up to 4 ms, as it already could with any larger jitter. The test of hazard 37 allows just that.

**Test.** `TestAWindowHasTheSamplesOfALongerSpanThoughAServerKeepsFailing` and `TestAWindowHasTheSamplesOfALongerSpanThoughScrapesAreBarelyLate`.
