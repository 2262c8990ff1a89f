# alerts-3: adding a label to a recording rule left a hole in its metric

Status: fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** Its readers resolved and paged for 40 s. The first fix of [rules-15](rules-15-an-edit-waited-for-a-slow-group.md) caused it.

**Cause.** The old rule ended after 15 s, and the new one began at the group's next time.

**Fix.** A rule with the name or the expression of the removed one is evaluated when that ends, with the rules of its group that it reads.

**Test.** `TestARuleThatGetsALabelLeavesNoHoleInItsMetric`.

**Cost.** One more evaluation of those.
