# MET-19: `irate` missed or doubled workers that export deltas at nearly the same time

Status: fixed

**Found by** random histories of two to six workers with equal resources.

**How it showed.** With exports up to 10 ms apart, as forked workers send them, a tenth of the steps were off by over 2%, often by a whole worker.

**Cause.** Deltas that end in one millisecond kept only one interval, so the other workers seemed to have stopped. Three that began in one millisecond were taken for a sender whose start never moves.
And a worker counted as ended the moment that it was due.

**Fix.** Each delta keeps its own interval, and goes on from one that ended at its start and that no other has taken. A start is not taken for fixed if as many deltas ended there.
A worker that had been reporting may be a tenth of its interval late, as for `rate`.
A first fix let any number go on from one, and [inflated bursts](series-1-deltas-of-one-millisecond.md).

**Test.** `TestTheRatesOfWorkersWithEqualResourcesHaveEachOnce` and `TestTheRatesOfWorkersWithFineClocksHaveEachOnce`.

**Cost.** A worker that has ended counts in `irate` for a tenth of an interval longer.
