# rules-10, operator-8, operator-9: a deletion fires alerts for a time that has passed

Status: limit

**Found by** models that tested rules and the operator's tools.

**How it shows.** After samples are deleted, a plain comparison, a rule with an offset and a rule on a recorded series can each page. So can `absent` if the deletion is lifted between two evaluations. Each such page has `pail_doubt`, and ends.

**Cause.** A replay cannot tell a late row from a deleted one: both make it find what the first evaluation did not.

**What was tried.** Replays began no alert in [a gap](rules-9-a-deletion-stopped-replays.md), and first evaluations none that was [about the deleted rows](alerts-1-a-deletion-lost-true-alerts.md). That lost true alerts too, so [they are now marked](../saying-when-blind.md) (`gaps.go`).
A node remembers the deletions that it has seen lifted. If the versions show that it has missed one, it takes that to cover all rows of the signal.

**Test.** The three scripts that first showed this forbid any such page, which P165 no longer does. `TestAnAlertThatADeletionFiresForThePastIsMarkedAndEnds` stands for them, and demands exactly one page, its mark and its end.
Its case `comparison` is operator-8, `soon lifted` is operator-9, and `comparison`, `offset` and `recorded` are rules-10.
On real nodes all their pages were marked. But one, which the deletion had made longer, blamed late rows alone. It now names both causes (`TestAnAlertThatADeletionMakesLongerNamesTheDeletion`, which failed before).
