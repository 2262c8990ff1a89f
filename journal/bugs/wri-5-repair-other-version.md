# WRI-5: repair threw away intact spans that another version wrote

Status: fixed

**How it showed.** `pail repair --apply` dropped a block, or a chunk, of spans whose version it did not know.

**Cause.** Repair knew another version by the words of the error, and the two checks of spans used other words.

**Fix.** Every check of the version of a block, a chunk or a sealed object now makes its error with `wire.OtherVersion`, and repair asks the same package.

**Test.** lab/sim: TestRepairLeavesTheSpansOfAnotherVersionAlone.

**Cost.** None.
