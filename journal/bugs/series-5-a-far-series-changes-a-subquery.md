# series-5: one cumulative series far away changes a graph's subquery of deltas

Status: open

**Found by** a model that tested the fixes to metrics. In 872a33df both answers were wrong.

**How it showed.** `rate(sum(m)[5m:1m])` was 10 as an instant query, and 0 in a graph that also reached a series of totals.

**Cause.** The fix of [W33](w33-deltas-on-a-subquery.md) applies only if all series have deltas.

**Attempt.** Applying it if any has deltas [emptied subqueries of totals](mends-3-far-deltas-empty-a-subquery.md), and was undone. Deciding for each step was not tried.

**Test.** `TestBugASeriesOfTotalsFarAwayChangesNoSubqueryOfDeltas`.
