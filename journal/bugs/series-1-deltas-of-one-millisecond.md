# series-1, series-2: a second delta in one millisecond was taken for a steady worker

Status: fixed

**Found by** a model that tested the fixes to metrics. No release had it.

**How it showed.** Two workers on the clock's minute had one burst of 1,800. Its `increase` was 2,700, and `irate` showed it a minute too long. Deltas of very different lengths shared one weight.

**Cause.** The first fix of [MET-19](met-19-workers-that-export-together.md) kept an interval for every delta. But equal deltas are one, so the second worker existed only in the burst.

**Fix.** Deltas of different lengths have their own weights. Only one of two can go on from the delta before them, so the other is neither scaled up nor waited for.

**Test.** `TestASecondDeltaOfOneMillisecondIsNoSecondSteadyWorker`.

**Cost.** None.
