# again-6: two namesakes that were both edited shared a timer

Status: partly fixed

**Found by** a model that tested the second fixes to rules.

**How it showed.** Both thresholds were raised in one edit, and one rule paged before its `for` had run out. The fix of [rules-7](rules-7-alerts-went-to-the-wrong-namesake.md) caused it.

**Cause.** A rewritten namesake took any timer, even for an alert that it had itself.

**Fix.** It takes one only for an alert that its earlier expression did not give.

**Test.** `TestANamesakeThatAnEditLeavesAloneKeepsItsOwnTimer`.

**Cost.** One more query after such an edit.

**What is left.** Namesakes of one group whose expressions all change are paired by their order. If they are swapped too, and both give an alert, each has the other's timer (`TestBugNamesakesThatAreEditedAndSwappedKeepTheirTimers`). That is so at 872a33df too.
