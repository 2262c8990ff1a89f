# pages-3: a split stalled its rule in a cluster that still had 872a33df

Status: fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** The rule that took alerts over waited for minutes. The fix of reference-1 caused it.

**Cause.** It waited for a mark that the earlier build never writes.

**Fix.** If that build wrote the other group's state, the rule decides for itself, as before.

**Test.** None yet. The case on real processes has not been run again.

**Cost.** None.
