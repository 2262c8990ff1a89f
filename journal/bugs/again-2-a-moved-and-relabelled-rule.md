# again-2: a recording rule that got a label as it moved left a hole in its metric

Status: fixed

**Found by** a model that tested the second fixes to rules.

**How it showed.** Its readers resolved and paged for up to 40 s. The fix of [rules-15](rules-15-an-edit-waited-for-a-slow-group.md) made the hole wider.

**Cause.** Only a replacement in the same group was evaluated when the old rule ended.

**Fix.** One in any group is, unless that group is paused.

**Test.** `TestARuleThatGetsALabelAsItMovesLeavesNoHoleInItsMetric`.

**Cost.** One more evaluation.

If the edit also raises the offset, the old series now lasts until the new one begins, after the pause (`TestALabelWithAHigherOffsetLeavesNoHole`).
