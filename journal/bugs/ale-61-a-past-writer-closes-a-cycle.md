# ALE-61: a rule's past group can close a cycle, which reverses the order of two groups

Status: fixed

**Found by** siege 10000727 of `internal/rules/oracle`. A rule moves to its reader's group and back. A minute later its own group gains a reader, while failing queries keep both groups behind. The first reader is then evaluated for 174 s before its source, and records 4 where the calm run has 2.

**Cause.** `rankGroups` counts every group that has had a rule as a source, however long ago. So the new reader closes a cycle that the present rules do not have, and the new order also applies to rows from before the edit.

**Fix.** The ranks of the present rules leave out sources that have ended.

**Test.** `TestALaterEditLeavesEarlierRowsInTheirOrder`.

**Cost.** None.
