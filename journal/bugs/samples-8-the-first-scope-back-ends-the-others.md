# samples-8: after an outage, the first scope that is back ends the others

Status: fixed

**Found by** a model that tested the fixes to metrics. No release had it.

**How it showed.** `sum(queue)` was 1 for 101 until the second scope had its turn.

**Cause.** The first sender that was back counted as having outlived the rest.

**Fix.** They end only once they have missed a turn after it.

**Test.** `TestEachScopeHasATurnAfterAnOutage`.

**Cost.** One that died in the outage counts for one interval longer.
