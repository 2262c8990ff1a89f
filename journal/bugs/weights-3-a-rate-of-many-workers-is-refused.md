# weights-3: a graph of many workers' delta histograms got 422

Status: fixed

**Found by** a model that tested the fixes to metrics. No release had it.

**How it showed.** Forty workers with equal resources exported on the minute. A graph of two hours passed the memory of a node of 1 GiB, and shorter ones took three times as long.

**Cause.** The fix of [mends-2](mends-2-irate-by-the-shortest-interval.md) sent and held each worker's histogram beside their sum.

**Fix.** Deltas of one millisecond that are as long share one value, and get their mean weight. Nothing tells which process sent which of those.

**Test.** `TestTheDeltasOfWorkersOnOneClockAreSentAsTheirSum`.

**Cost.** None.
