# again-1: deleting a metric that a rule also reads lost its true alerts

Status: fixed

**Found by** a model that tested the second fixes to rules.

**How it showed.** `up == 0 or probe_success == 0` did not page in a group with an offset, after `probe_success` was deleted. The fix of [rules-10](rules-10-a-deletion-paged-for-the-past.md) caused it.

**Cause.** An alert counted as surely about the deleted rows if any one selector chose those.

**Fix.** All selectors must, but for those that read what rules record.

**Test.** `TestADeletionOfOneOperandLosesNoAlertOfAnother`.

**Cost.** Such an alert has `pail_doubt`.
