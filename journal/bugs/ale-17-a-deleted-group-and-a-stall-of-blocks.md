# ALE-17: a deleted group lost its last alerts if its queries alone stalled

Status: fixed

**Found by** whom was not recorded.

**How it showed.** A group was deleted while it was behind. Its queries then waited over 30 s for blocks, while the node's proofs and commits were all quick. The alerts of the evaluations that it owed were never sent, and were counted as missed.

**Cause.** A deleted group gets 30 s of work, so that deleting a costly group stops it. It could not tell a query that waited from one that worked (ALE-8).

**Fix.** A scan already says each second whether it only waits for the store, also from another node. That now reaches the group (`signal.WatchStuck`). That time does not count, for up to an hour, which is as long as
the failing query of any removed rule gets. The protocol is unchanged.
A deleted group also no longer leaves evaluations out for being slower than its interval, since it has no present to keep up with. A live one still does.

**Tests.** `TestADeletedGroupLosesNoAlertToAStallOfBlocksAlone`, `TestADeletedGroupLosesNoAlertToAStoreThatSeldomAnswers`, and in lab/sim, with real scans, `TestADeletedGroupThatWaitedForBlocksLosesNoAlert`. All failed before.
The first one's store now says that it waits, as scans do.

**Tried.** Giving the time again without a sign of a stall. A slow group then went on after its deletion.
Ending each try after 30 s, and giving another if it had waited. A chain of rules then never got through one on a store that answers for 1 s in 100.

**Cost.** While blocks stall, a deleted group's alerts are resolved up to an hour later. After that hour its evaluations are counted as missed, since it must end some time.
