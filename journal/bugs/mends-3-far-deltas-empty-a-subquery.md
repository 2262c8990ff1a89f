# mends-3: deltas far away emptied a graph's subquery of totals

Status: fixed

**Found by** a model that tested the fixes to metrics.

**How it showed.** `rate(sum(m)[1m:10s])` of a scraped counter was 12 as an instant query, and absent in a graph that reached deltas 85 minutes later. No release had it.

**Cause.** The fix of [series-5](series-5-a-far-series-changes-a-subquery.md) skipped the subquery in the whole range if any series had deltas.

**Fix.** That fix is undone.

**Test.** `TestDeltasFarAwayChangeNoSubqueryOfTotals`.

**Cost.** series-5 is open again.
