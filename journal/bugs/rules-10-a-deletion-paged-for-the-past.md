# rules-10, operator-8, operator-9: a deletion fired alerts for a time that had passed

Status: fixed

**Found by** models that tested rules and the operator's tools.

**How it showed.** After samples were deleted, a plain comparison, a rule with an offset and a rule on a recorded series each paged. So did `absent` if the deletion was lifted between two evaluations.

**Cause.** Only some rules' replays were guarded, and only against deletions that stood at an evaluation.

**Fix.** A replay begins no alert in [a gap](rules-9-a-deletion-stopped-replays.md), and a first evaluation none that is [about the deleted rows](alerts-1-a-deletion-lost-true-alerts.md) (`gaps.go`). A node remembers the deletions that it has seen lifted. If the versions show that it has missed one, it takes that to cover all rows of the signal.

**Test.** `TestADeletionFiresNoAlertForATimeThatHasPassed`.

**Cost.** A true alert inside a gap is lost, and counted as missed. A deletion that came and went unseen leaves a gap in every tenant's replays on that node.

**Since then.** Dropping such alerts lost true ones too ([rules-9](rules-9-a-deletion-stopped-replays.md)). They are now sent with `pail_doubt`, and the test is `TestAnAlertThatADeletionFiresForThePastIsMarkedAndEnds`.
