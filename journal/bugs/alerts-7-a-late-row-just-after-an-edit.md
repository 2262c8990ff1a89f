# alerts-7: a late row fired nothing if its only evaluation came just after an edit

Status: fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** A rule was relabelled a second before an evaluation, whose cause came 45 s late.

**Cause.** A node that had not read the edit made that evaluation with the old rule, whose replays ended at the edit.

**Fix.** They go as far as the record says that the old text was used.

**Test.** `TestALateRowFiresForAnEvaluationThatOverranAnEdit`.

**Cost.** None.
