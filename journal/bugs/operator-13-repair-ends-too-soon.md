# operator-13: a repair straight after a restore ended before the nodes had objected

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** It exited with 0, and reads got 500 until a second repair.

**Cause.** It waited for objections only if it had found nothing, and one write made the store look damaged at once.

**Fix.** It waits before its first look.

**Test.** `TestRepairWaitsForTheNodesBeforeItsFirstStep`.

The finder's script repaired the rollback in place, which is no longer promised. lab/bugs `TestARepairStraightAfterARollbackAsksForASalvage` demands that the repair notices, and that the salvage has the snapshot's lines and the later write, each once.

**Cost.** Every `pail repair --apply` takes 15 s longer if there is damage.
