# WRI-6: lines that were sent again after the retention removed them were dropped by a merge

Status: fixed

**How it showed.** The retention removed the older of a push's two lines. It was lengthened and the push repeated. Both lines showed, and after a merge only the newer.

**Cause.** A merge cut rows out of a group and kept its id, so the cut copy passed for the whole one.

**Fix.** A group expires only as a whole. Of two copies in order, a merge also prefers the longer, for groups that an older build has cut.

**Tests.** lab/sim: TestLinesThatAreSentAgainAfterTheRetentionWasAppliedAreKept. In internal/logs, TestRetentionDropsAGroupOnlyAsAWhole replaces TestRetentionDropsRowsAndStillKnowsTheirGroup, which demanded the cut.
It still demands that expired groups go, that a repeat counts once, and that the block goes in the end.

**Cost.** A line may outlive its retention by 30 s more.

**What is left.** A group that an older build has already cut can still hide its whole copy from a scan until they are merged, or from a merge if it lies in a row group that is copied. The preference for the longer copy has no test.
