# W33: the rate of deltas is wrong on a subquery

Status: partly fixed

**Found by** reading the manual, which admitted it.

**How it shows.** Four deltas of 7 give `increase(m[40s])` 28, and `increase(m[40s:10s])` 0, with a warning.

**Cause.** A subquery gives plain values at its steps, so the function takes them for a counter's totals.

**Fix.** If the subquery is a selector or a `sum` of one, and all its series have deltas, the query is evaluated again with the function on the selector: `rate(sum(m)[5m:1m])` as `sum(rate(m[5m]))`.

**What is left.** Any other subquery of deltas still has the wrong rate, and the warning.

**Not tried.** Other linear expressions, such as `m * 8`, could be rewritten like a sum.
For `max(m)` or `m > 5` there is no such rewriting: P47 makes a subquery the values of its expression at its steps, and for deltas those are no counter's totals.

**Test.** `TestTheIncreaseOfDeltasIsRightOnASubquery` in cmd/pail, and `TestASubqueryOfDeltasHasTheRateOfItsSelector`. The rest is `TestBugTheRateOfDeltasIsRightOnAnySubquery`.

**Cost.** Such a query is evaluated once more, without aggregating at the shards.
