# pages-3: a split stalled its rule in a cluster that still had 872a33df

Status: fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** The rule that took alerts over waited for minutes. The fix of reference-1 caused it.

**Cause.** It waited for a mark that the earlier build never writes.

**Fix.** The rule took nothing from a group of that build, and did not wait. Since format 5 [no node of it can run](pages-6-edits-during-an-upgrade.md), so that code and its test are gone.

**Test.** `TestAnUpgradeKeepsTheAlertsOfAnEarlierEdit`.

**Cost.** None.
