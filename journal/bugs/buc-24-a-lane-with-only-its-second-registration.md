# BUC-24: a lane with only its second registration stops a leader of c82c954

Status: open

**Found by** a tester of upgrades, on real processes.

**How it shows.** A new node is killed after `lanes2/ID` has landed and before `lanes/ID` has. A new leader lists the lane in a checkpoint, and an old node takes the lead before the lane is fenced, some 12 s later.
No checkpoint is written any more, and strong reads get 500, "lanes/ID is damaged (it is missing)". Writes are still acknowledged. This build's `pail fsck` and `pail repair` find no damage.

**Cause.** BUC-3 puts both copies at once, and a checkpoint takes in a lane that has either. c82c954 lists only `lanes/`, and takes an open lane that is not there for damage, so it never fences it.

**Tries.** A survey cannot tell a writer that has died from one whose put is still on its way. So a leader that put `lanes/ID` itself would also spend requests on live writers, and that was not built.
Another way leaves such a lane out of the checkpoint until it has its first copy, a record or a fence. With that the test below passed, and real nodes of c82c954 answered every read.
But a live writer's lane can then be listed a checkpoint later, so it was held back.

**Test.** internal/compact: TestBugNoCheckpointHasAnOpenLaneWithoutItsFirstRegistration.

**Meanwhile.** Run `pail repair --apply` of c82c954. It registered the lanes again, and reads were answered 8 s later.
