# WRI-6: lines that were sent again after the retention removed them were dropped by a merge

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** The retention removed the older of a push's two lines. It was lengthened and the push repeated. Both lines showed, and after a merge only the newer.

**Cause.** A merge cut rows out of a group and kept its id, so the cut copy passed for the whole one.

**Fix.** A group expires only as a whole. Of two copies in order, a merge also prefers the longer, for groups that an older build has cut.

**Tests.** lab/sim: TestLinesThatAreSentAgainAfterTheRetentionWasAppliedAreKept. In internal/logs, TestRetentionDropsAGroupOnlyAsAWhole replaces TestRetentionDropsRowsAndStillKnowsTheirGroup, which demanded the cut.
It still demands that expired groups go, that a repeat counts once, and that the block goes in the end.

**Cost.** A line may outlive its retention by 30 s more.

**Tried against the fix.** A horizon in the middle of a full row group, and then all writes again: TestARetentionKeepsEveryGroupOfAFullRowGroupWhole. A cut copy before, between and after whole ones:
TestAMergePrefersTheWholeCopyOfAGroupToACutOne. Both held.

**Groups that were already cut.** One that 6aee70d had cut still hid the lines that only its resent whole copy has: from a scan until the two were merged, and for good if a merge copied its row group.

- A cut copy lacks just the rows before some millisecond. So a scan notes from which millisecond it has counted each group, and takes the earlier rows from a later copy. That fits in the 16 bytes that it kept for each id.
- A merge notes how many rows each copied group has. If it then meets a longer copy, it ends the block and writes that one in the next. Both stay, and scans join them.
- The view in docs/sql.md picks a file for each time of a group, and no longer for the whole group.

TestACutGroupHidesNoLineOfItsWholeCopyFromAScan and TestACutGroupInAFullRowGroupHidesNoLineOfItsWholeCopyFromAMerge failed before. TestCopiesThatWereCutAnywhereAddUpToTheLongest has random cuts, filters and merges.
The cost is a block that ends early, and is not merged again, for each busy stream in which this happens.

**Tried against that.** The two tests that were marked fail on the commit before the fix. TestScansFindEachLineOnceInAnyMixtureOfBuildsAndMerges mixes whole and cut copies, with origins and without, in row groups that are copied or rewritten.
It held for 50 seeds, and again with the bounds of a block made so small that merges end blocks all the time.
