# series-4: the limit on replicas stores part of a histogram

Status: fixed

**Found by** a model that tested the fixes to metrics.

**How it showed.** After five replica names, 5 of a write's 10 buckets were stored.

**Cause.** The fix of [W76](w76-a-histogram-is-stored-in-part.md) left out the replicas' account.

**Fix.** That gets a histogram's parts together too.

**Test.** lab/sim: `TestTheLimitOnReplicasDoesNotSplitAHistogram`.

**Cost.** None.
