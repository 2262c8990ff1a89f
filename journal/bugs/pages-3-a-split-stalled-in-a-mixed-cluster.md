# pages-3: a split stalled its rule in a cluster that still had 872a33df

Status: fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** The rule that took alerts over waited for minutes. The fix of reference-1 caused it.

**Cause.** It waited for a mark that the earlier build never writes.

**Fix.** If that build has the other group, the rule takes nothing from it and does not wait. [Such an edit is now refused](pages-6-edits-during-an-upgrade.md) where that can be told.

**Test.** `TestANamesakeDoesNotWaitForTheEarlierBuildToDivide`.

**Cost.** None.
