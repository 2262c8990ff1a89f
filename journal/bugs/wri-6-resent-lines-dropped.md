# WRI-6: lines that were sent again after the retention removed them were dropped by a merge

Status: partly fixed

**How it showed.** The retention removed the older of a push's two lines. It was lengthened and the push repeated. Both lines showed, and after a merge only the newer.

**Cause.** A merge cut rows out of a group and kept its id, so the cut copy passed for the whole one.

**Fix.** A group expires only as a whole. Of two copies in order, a merge also prefers the longer, for groups that an older build has cut.

**Tests.** lab/sim: TestLinesThatAreSentAgainAfterTheRetentionWasAppliedAreKept. In internal/logs, TestRetentionDropsAGroupOnlyAsAWhole replaces TestRetentionDropsRowsAndStillKnowsTheirGroup, which demanded the cut.
It still demands that expired groups go, that a repeat counts once, and that the block goes in the end.

**Cost.** A line may outlive its retention by 30 s more.

**Tried against the fix.** A horizon in the middle of a full row group, and then all writes again: TestARetentionKeepsEveryGroupOfAFullRowGroupWhole. A cut copy before, between and after whole ones:
TestAMergePrefersTheWholeCopyOfAGroupToACutOne. Both held.

**What is left.** This build cuts no group. But one that 6aee70d has already cut still hides the lines that only its resent whole copy has:

- from a scan, until the two are merged: TestBugACutGroupHidesNoLineOfItsWholeCopyFromAScan.
- for good, if it lies in a row group that a merge copies: TestBugACutGroupInAFullRowGroupHidesNoLineOfItsWholeCopyFromAMerge.

Nothing marks a group as cut, and both a scan and a copying merge have passed on the first copy before they meet the second. To prefer the longer, each would have to see all copies' headers first. That was not tried.
Meanwhile, send the missing lines in a push of their own, which gets another id.
