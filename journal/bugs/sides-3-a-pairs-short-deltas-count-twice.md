# sides-3: a healthy pair's short deltas count twice

Status: fixed

**Found by** a model that tested the fix of [MET-26](met-26-a-pair-loses-deltas-at-a-failover.md), which caused it.

**How it showed.** Each server made its own deltas, which began at their first event, and one was 4 s behind. `increase` was 1,200 for 600.

**Cause.** Intervals that do not overlap were taken to hold different events. On two clocks they need not.

**Fix.** That counts only if both servers have sent one and the same delta within four minutes, or the two deltas are further apart than that.

**Test.** `TestAPairWhoseOwnDeltasAreShortCountsOnce`.

**Cost.** One more pass over a pair's deltas. It was not measured.
