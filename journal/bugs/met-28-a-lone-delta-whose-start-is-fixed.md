# MET-28: a lone delta whose start is fixed counts too little

Status: fixed

**Found by** the random test of deltas, with seed 911753.

**How it shows.** A sender gives all its deltas the start of its process, which OTLP does not allow. One of them has no other within 30 minutes.
An instant query's `increase` is 0.1, and that of a graph which reaches the others is the true 100.

**Cause.** Only a second delta with the same start shows that the start is fixed, and a query reads at most 30 minutes beyond its range. Alone, the delta looks like that of a process which was frozen, and is spread over its interval.

**Attempt.** The margin reached back to each delta's start, however far that was. The marked test passed.
But every query of such a sender then read its whole life: an `increase` over five minutes took 9.9 ms for 0.2 after a week, and that grows without bound. So it was not kept.
Reading so far only for a delta that is alone was not tried. One point could then still make a query read all that is stored of its metric.

**Fix.** No start is believed that lies further back than any query reads, which is 30 minutes. Such a delta counts whole where it ends, in every query. So do honest hourly deltas, whose `rate` over five minutes is then twelve times their mean, once an hour.

**What that fix had made worse.** It also took the lengths from hourly deltas in a long window, so their `rate` over 150 minutes was a fifth too high or too low by turns. Two long deltas in a row within the window now bear out each other's starts, which every query sees alike. A lone one gets a warning, and is [MET-29](met-29-hourly-deltas-in-a-short-window.md).
At first a graph kept such a length after the delta had left its window, so a short delta that followed gave 45 there and 29 at an instant. Each step now begins with none believed.

**Test.** `TestALoneDeltaWhoseStartIsFixedCountsAsInAGraph`, `TestHourlyDeltasHaveTheirTrueRateOrAWarning` and `TestADeltaAfterLongOnesCountsInAGraphAsAtAnInstant`.
