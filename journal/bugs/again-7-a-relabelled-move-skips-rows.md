# again-7: a rule that is relabelled as it moves to a shorter offset skips rows

Status: fixed

**Found by** a model that tested the second fixes to rules.

**How it showed.** One edit renamed a group, lowered its offset and changed a rule's labels. A cause between the two offsets never paged.

**Cause.** Only a rule that keeps its labels counts as moved, and so gets a bridge for those rows.

**Fix.** A renamed or relabelled alerting rule that keeps its expression gets a bridge too, and ends there.

**Test.** `TestARelabelledMoveToAShorterOffsetSkipsNoRows`.

**Cost.** Those rows are evaluated at once, with the old text.
