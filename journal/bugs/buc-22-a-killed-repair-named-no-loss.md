# BUC-22: a repair that was killed never said what it had given up

Status: fixed

**Found by** a tester of the operator's tools, who read the code, and a second who showed it on real processes.

**How it showed.** `pail repair --apply` got SIGKILL after it had dropped a damaged block. It had printed nothing, and the next repair found no damage.

**Cause.** The plan was printed only at the end.

**Fix.** Each loss is also printed to standard error before its step is taken.

**Test.** inspect `TestARepairTellsOfEachLossBeforeItGivesThatUp`, which is of a new option. The tester's script saw the loss afterwards.

**Cost.** A terminal shows each loss twice.
