# operator-13: a repair straight after a restore ended before the nodes had objected

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** It exited with 0, and reads got 500 until a second repair.

**Cause.** It waited for objections only if it had found nothing, and one write made the store look damaged at once.

**Fix.** It waits before its first look.

**Test.** `TestRepairWaitsForTheNodesBeforeItsFirstStep`.

**Cost.** Every `pail repair --apply` takes 15 s longer if there is damage.
