# pages-3: a split stalled its rule in a cluster that still had 872a33df

Status: fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** The rule that took alerts over waited for minutes. The fix of reference-1 caused it.

**Cause.** It waited for a mark that the earlier build never writes.

**Fix.** If that build wrote the other group's state, the rule decides for itself, as before.

**Test.** None yet. In one more run of the case on real processes, no rule waited, and every lasting or later cause paged. But of its 921 alerts, 59 paged twice and 25 lost their timers, and 13 short causes between two offsets were lost. The known issues have that.

**Cost.** None.
