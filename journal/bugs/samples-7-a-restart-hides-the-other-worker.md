# samples-7: when one of two workers restarts, the other vanishes until its next point

Status: fixed

**Found by** a model that tested the fixes to metrics. No release had it.

**How it showed.** `sum(queue)` was 1 for 101.

**Cause.** The live worker counted as alone once the dead one was due, and any newcomer replaces one that is alone.

**Fix.** It is alone only after a whole lookback without another.

**Test.** `TestTheFirstPointOfARestartedWorkerHidesNoOther`.

**Cost.** Senders keep their labels for five minutes longer.
