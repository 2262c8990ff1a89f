# MET-19: `irate` missed or doubled workers that export deltas at nearly the same time

Status: partly fixed

**Found by** random histories of two to six workers with equal resources.

**How it showed.** With exports up to 10 ms apart, as forked workers send them, a tenth of the steps were off by over 2%, often by a whole worker.

**Cause.** Deltas that end in one millisecond kept only one interval, so the other workers seemed to have stopped. Three that began in one millisecond were taken for a sender whose start never moves.
And a worker counted as ended the moment that it was due.

**Fix.** Deltas of one millisecond keep their intervals if those differ, and are about as long. A start is not taken for fixed if as many deltas ended there. A worker may be a tenth of its interval late, as for `rate`.

**What is left.** Workers whose clocks count whole milliseconds, and whose intervals are only sometimes equal, can still be missed or doubled then.

**Attempt.** Keeping an interval for every delta mended that too, but [inflated bursts](series-1-deltas-of-one-millisecond.md).

**Test.** `TestTheRatesOfWorkersWithEqualResourcesHaveEachOnce`. The rest is `TestBugWorkersWithWholeMillisecondsEachCountOnce`.

**Cost.** A worker that has ended counts in `irate` for a tenth of an interval longer.
