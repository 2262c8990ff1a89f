# TAI-11: in an upgrade from c82c954, a live tail stands still between nodes of the two builds, and Follow can end

Status: partly fixed

**Found by** a run of real nodes of two builds.

**How it showed.** Two real nodes of c82c954 served the logs, and a new one joined. A tail at the new node sent its backlog and then nothing. When that node was restarted,
`pail logs --follow` ended: with "malformed data" (503) at the new node, or with "the cursor is not one that a tail has sent" (400) at an old one. Both break P55. No line was skipped in silence.

**Cause.** A tail's step, as one node sends it to another, changed with [TAI-2](tai-2-a-tail-that-is-away-closes.md), and so did the cursor. Neither build reads the other's step, and c82c954 does not read the new cursor.

**Fix.** `Follow` takes that 400 as a reason to try the next node, since its cursor came from a node. client `TestFollowPassesOverANodeThatIsTooOldForItsCursor` failed without that. A client of c82c954 still ends.

**What is left.** The steps. A tail waits until its node and the replicas are of one build. `Follow` [no longer gives up](tai-14-follow-gave-up-in-an-outage.md) meanwhile.
An old step has no time and no second epoch, and an old replica cannot read flushed commits from blocks. So each node would need both ways of reading a step. That was not built.
cluster `TestBugAReplicaReadsTheStepOfAnOlderBuild` fails so.

**Meanwhile.** Upgrade the query nodes in one go, and start tails that have ended again.
