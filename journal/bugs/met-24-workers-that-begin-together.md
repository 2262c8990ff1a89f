# MET-24: `irate` was hundreds of times too high for workers whose deltas began together

Status: fixed

**Found by** random histories of workers with equal resources whose deltas begin a little after the ones before.

**How it showed.** At a few steps `irate` was 220 times the true rate, with no warning.

**Cause.** Two deltas that began in one millisecond, and that none went on from exactly, were taken for those of a sender whose start never moves. The later was then divided by the milliseconds between their ends.

**Fix.** Deltas that also end within a second of each other are those of several processes.

**Test.** `TestWorkersWhoseDeltasBeginTogetherHaveNoFixedStart`.

**Cost.** None.
