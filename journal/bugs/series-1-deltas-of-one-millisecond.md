# series-1, series-2: a second delta in one millisecond was taken for a steady worker

Status: fixed

**Found by** a model that tested the fixes to metrics. No release had it.

**How it showed.** Two workers on the clock's minute had one burst of 1,800. Its `increase` was 2,700, and `irate` showed it a minute too long. Deltas of very different lengths shared one weight.

**Cause.** The first fix of [MET-19](met-19-workers-that-export-together.md) kept an interval for every delta. But equal deltas are one, so the second worker existed only in the burst.

**Fix.** Equal intervals are kept once, and of very different ones only the shortest. Lateness is judged by the query's time.

**Test.** `TestASecondDeltaOfOneMillisecondIsNoSecondSteadyWorker`.

**Cost.** What is left of MET-19. With very different intervals, `irate` is still wrong: [mends-2](mends-2-irate-by-the-shortest-interval.md).
