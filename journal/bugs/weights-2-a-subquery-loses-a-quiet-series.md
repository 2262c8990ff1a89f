# weights-2: a subquery with `+` or `avg` lost a series of deltas that was quiet

Status: fixed

**Found by** a model that tested the fixes to metrics. No release had it.

**How it showed.** `failed` had had no event for 155 s. `rate((ok + failed)[2m:10s])` was empty for 10, and an `avg` was four times too high, with no warning.

**Cause.** The fix of [W33](w33-deltas-on-a-subquery.md) takes the rate of each selector, which has none without a delta in the window. The subquery sees a series for a lookback after its last point.

**Fix.** Below anything but `sum`, such a series counts as zero while it is in answers. An operator that matches by `__name__` is not rewritten.

**Test.** `TestASubqueryCountsASeriesOfDeltasThatWasQuietInItsWindow`.

**Cost.** Each selector of such a subquery is read once more.
