# alerts-2: an edit to one rule fired a namesake whose `for` had not run out

Status: fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** Two rules differed in their thresholds and `for`. After an edit to one, the other paged early, or ended the first one's alert. The first fix of [rules-7](rules-7-alerts-went-to-the-wrong-namesake.md) caused it.

**Cause.** A namesake took whatever it gave, even if the keeper kept that.

**Fix.** Both sides go by `dueTo`. Nobody takes what the keeper gives. A namesake that gave an alert before takes no timer for it, and keeps it firing only if it has served its `for`.

**Test.** `TestANamesakeThatAnEditLeavesAloneKeepsItsOwnTimer`.

**Cost.** One more query after such an edit.
