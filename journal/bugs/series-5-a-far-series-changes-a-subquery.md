# series-5: one cumulative series far away changes a graph's subquery of deltas

Status: fixed

**Found by** a model that tested the fixes to metrics. No release had it.

**How it showed.** `rate(sum(m)[5m:1m])` was 10 as an instant query, and 0 in a graph that also reached a series of totals.

**Cause.** The fix of [W33](w33-deltas-on-a-subquery.md) applied only if all series had deltas.

**Fix.** It applies if any has. The others then go by their samples too, which differs a little from going by the steps, so the answer warns.

**Test.** `TestASeriesOfTotalsFarAwayChangesNoSubqueryOfDeltas`.

**Cost.** None.
