# ALE-17: a deleted group loses its last alerts if its queries alone stall

Status: open

**How it shows.** A group is deleted while it is behind. Its queries then wait over 30 s for blocks, while the node's proofs and commits are all quick. The alerts of the evaluations that it owed are never sent.
Those are counted in `pail_rules_missed_evaluations_total`.

**Why it stays.** A deleted group gets 30 s of work, so that deleting a costly group stops it, and resolves its alerts. A query does not say how much of its time was spent waiting for the store, which may be on another node (ALE-8).

**Tried.** Giving the time again without a sign of a stall. The test below then passed, but a slow group went on after its deletion, and `TestADeletedGroupThatIsSlowStopsAndCountsWhatItLeftOut` failed.
Having each scan report its wait for the store would tell the two apart. It changes the protocol between nodes, and is untried.

A store that answered reads for 1 s in every 100 also cost a deleted chain of rules its alert. Giving the time again after each long proof did not save it, and was not kept.
Stalls of 8 s in every 10, 40 in every 45 and 5 in every 6 lost nothing, with or without kills.

**Test.** internal/rules: TestBugADeletedGroupLosesNoAlertToAStallOfBlocksAlone.

**Meanwhile.** Delete a group only while its rules show as `ok`.
