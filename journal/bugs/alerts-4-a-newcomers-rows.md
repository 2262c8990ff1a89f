# alerts-4, alerts-5: a rule that came into a paused group had rows twice, or lost them

Status: fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** A rule that was split as the offset was raised paged again. A new rule whose group was renamed during the pause lost the rest of it. Both were faults of the first fix of [E1](e1-a-new-rule-missed-its-offset.md).

**Cause.** Only a removed namesake counted as having had the rows. An heir began where the old group had stopped, and not where the rule had.

**Fix.** A rewritten namesake counts too, and a move goes by the rule's own last row.

**Test.** `TestARuleThatIsSplitAsItsOffsetIsRaisedPagesNothingAgain` and `TestANewRuleThatMovesDuringThePauseLosesNoRows`.

**Cost.** None.
