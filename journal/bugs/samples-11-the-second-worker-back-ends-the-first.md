# samples-11: after an outage, the second worker that is back ends the first

Status: fixed

**Found by** a model that tested the fixes to metrics. No release had it.

**How it showed.** Both workers lost three exports, and had sent one since. `sum(queue)` was 1 for 101.

**Cause.** After its silence the first worker counted as alone, so the second replaced it.

**Fix.** A sender that fell silent beside another is not alone when it is back. Nor does it replace one that it ran beside.

**Test.** `TestBothWorkersCountOnceEachIsBackFromAnOutage`.

**Cost.** None.
