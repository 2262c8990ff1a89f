# series-5: one cumulative series far away changes a graph's subquery of deltas

Status: fixed

**Found by** a model that tested the fixes to metrics. In 872a33df both answers were wrong.

**How it showed.** `rate(sum(m)[5m:1m])` was 10 as an instant query, and 0 in a graph that also reached a series of totals.

**Cause.** The fix of [W33](w33-deltas-on-a-subquery.md) decided once for the whole range, and applied only if all series had deltas.

**Fix.** Each step goes by the selector if its window has a delta, and otherwise by the subquery's other points. Applying the first to the whole range had [emptied subqueries of totals](mends-3-far-deltas-empty-a-subquery.md).

**Test.** `TestASeriesOfTotalsFarAwayChangesNoSubqueryOfDeltas` and `TestASubqueryHasItsRateWhileASenderChangesToDeltasAndBack`.

**Cost.** Such a selector is read three times, where it was read twice.
