# again-6: two namesakes that were both edited shared a timer

Status: fixed

**Found by** a model that tested the second fixes to rules.

**How it showed.** Both thresholds were raised in one edit, and one rule paged before its `for` had run out. The fix of [rules-7](rules-7-alerts-went-to-the-wrong-namesake.md) caused it.

**Cause.** A rewritten namesake took any timer, even for an alert that it had itself.

**Fix.** It takes one only for an alert that its earlier expression did not give.

**Test.** `TestANamesakeThatAnEditLeavesAloneKeepsItsOwnTimer`.

**Cost.** One more query after such an edit.

Namesakes whose expressions all change are paired by `for` and `keep_firing_for`, unless those change too, and then by their order (`TestNamesakesThatAreEditedAndSwappedKeepTheirTimers`). Beyond that, a swap is the same text as an edit in place.
