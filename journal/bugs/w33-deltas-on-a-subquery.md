# W33: the rate of deltas is wrong on a subquery

Status: limit

**Found by** reading the manual, which admitted it.

**How it shows.** Four deltas of 7 give `increase(m[40s])` 28, and `increase(m[40s:10s])` 0, with a warning.

**Cause.** A subquery gives plain values at its steps, so the function takes them for a counter's totals.

**Fix.** The query is evaluated again with the function on the subquery's selectors: `rate(sum(m)[5m:1m])` as `sum(rate(m[5m]))`.
That is done through `sum`, `avg`, `+`, `-`, `or`, constant factors, `label_replace` and `label_join`. It is done through `max` and `min` too, with a warning, since it is exact there only for a group of one series.

**What is left.** Any other subquery of deltas still has the wrong rate, and the warning. So has one whose selector has an `@`, or finds several metrics: rewriting those was not tried.

**Why no fix is possible.** A sender reports a delta of 1 every second, and the query is `rate((m > 1000)[5m:1m])`.

1. Its total began at 0 with the first delta that Pail holds, five minutes ago. The answer is empty.
2. It had counted a million before, in deltas that have expired or went elsewhere. The answer is 1.

The deltas are the same. The same holds for any expression that depends on the totals, such as which of two series is the `max`.

**What Pail does.** A subquery of deltas that cannot be rewritten gets 422, in place of a wrong number with a warning.

**Test.** `TestTheIncreaseOfDeltasIsRightOnASubquery` in cmd/pail, `TestASubqueryOfDeltasHasTheRateOfItsSelector`, `TestTheRateOfDeltasIsRightOnASubqueryOfTheMaxOfOneSeries` and `TestASubqueryOfDeltasThatCannotBeRewrittenIsRefused`.

**Cost.** Such a query is evaluated once more, with each selector twice, and without aggregating at the shards.
