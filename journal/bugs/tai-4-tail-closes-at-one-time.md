# TAI-4: a live tail closed at a commit with more lines of one time than a query may return

Status: fixed

**Found by** whom was not recorded.

**How it showed.** 120,000 lines with one timestamp closed the tail, with a reason. So would fewer on a small node. A tail that catches up reads whole epochs since TAI-2's fix, and would have met this sooner.

**Cause.** A step that cannot be divided was read in pages by time, and by nothing else.

**Fix.** A page that is full of one time is divided by the ids of its groups. A group has at most 2,048 rows, so only a query that cannot hold one group still closes the tail.

**Tests.** `TestFollowerDividesTheLinesOfOneTimeByTheirGroups` and `TestAResumedFollowerCatchesUpWithMoreLinesOfOneTimeThanTwoQueriesReturn`. Both failed without the fix.

**Cost.** A log scan's request may end with a range of groups, which an older node refuses.
