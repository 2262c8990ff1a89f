# ALE-36: a recording rule ended the live series of one that had moved through its group

Status: fixed

**Found by** a tester of the fixes, on real processes.

**How it showed.** Two rules recorded one name for different jobs. One moved into a group and out again, and within 5 minutes the other came to that group. Its first evaluation marked the first one's series stale, so a firing alert was resolved and paged again.

**Cause.** The newcomer got the key that the other had had there. It was not in the state, so it took the other's move into the group for its own, and ended the series that it did not give.

**Fix.** A move is not a rule's own if a rule with its key has moved out of the group since (`tookPlace` in `rules/moves.go`).

**Test.** `TestARuleEndsNoSeriesOfOneThatMovedThroughItsGroup` failed before, in each of its four cases.

**Cost.** None measured. It adds no query.
