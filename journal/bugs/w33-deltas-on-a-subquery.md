# W33: the rate of deltas is wrong on a subquery

Status: open

**Found by** reading the manual, which admitted it.

**How it shows.** Four deltas of 7 give `increase(m[40s])` 28, and `increase(m[40s:10s])` 0, with a warning.

**Cause.** A subquery gives plain values at its steps, so the function takes them for a counter's totals.

**Fix.** None was tried. The steps repeat or skip deltas, so the selector below would have to give running totals. Apply the function to the selector.

**Test.** `TestBugTheIncreaseOfDeltasIsRightOnASubquery` in cmd/pail.
