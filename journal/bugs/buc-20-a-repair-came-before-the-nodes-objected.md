# BUC-20: a repair straight after a restore under running nodes found no damage, and the cluster stayed down

Status: fixed

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** `pail repair --apply` said "No damage found". Seconds later every read got 500, until a second repair. Nothing was lost.

**Cause.** A restore puts the old witness back too. The bucket is then a sound old store, until a running node's next sweep stores that node's checkpoint as the witness.

**Fix.** A repair that has found nothing waits for 15 s, and checks the store again.
At first it stopped waiting when a checkpoint was stored. But a node that starts after the restore stores them too, as a second tester showed.

**Test.** lab/sim `TestARepairStraightAfterARestoreUnderRunningNodesMendsTheStore`, which failed 15 of 15 without the wait. The tester's script passed afterwards.

**Cost.** `pail repair --apply` on a sound store takes 15 s longer. A node that is frozen for that long is still [BUC-18](buc-18-a-node-that-slept-through-a-restore.md).
