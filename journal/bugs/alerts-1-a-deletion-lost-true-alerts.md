# alerts-1: deleting other series lost the true alerts of a group that was behind

Status: limit

**Why it is a limit.** Two histories give Pail the same input, as shown below. [Doubt pages](../saying-when-blind.md).

**Found by** a model that tested the fixes to rules.

**How it showed.** After `{job=~"test.*"}` was deleted, a group with an offset sent nothing for the job `shop`. The first fix of [rules-10](rules-10-a-deletion-paged-for-the-past.md) caused it.

**Cause.** A gap spared an alert only if an `=` matcher contradicted one of its labels.

**Fix.** No alert is dropped for a deletion. One that begins in a time whose rows its rule may have lost is marked with `pail_doubt`. A first fix judged by the alert's labels, and still dropped some.

**Test.** `TestADeletionOfOtherSeriesLosesNoAlertOfAGroupThatIsBehind`.

**Cost.** A group that is behind can page, marked, for an aggregate that a deletion has changed (`TestBugADeletionPagesNoGroupThatIsBehind`).

**Attempt.** Such an alert was dropped. The marked test passed, but `TestADeletionOfOtherSeriesLosesNoAlertOfAGroupThatIsBehind` and `TestADeletionOfOneOperandLosesNoAlertOfAnother` lost their true alerts.

**Why no fix is possible.** Take `avg(heat) > 5`, a series at 9, and a deleted one that was at 0 or at 9. If the deletion comes before the evaluation, the rows that may be read are the same, and only the second must page. To read the deleted rows would break the promise that no read shows them.
