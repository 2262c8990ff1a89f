# ALE-16: an alert pages twice if nothing shows that it has paged

Status: limit

**Why it is a limit.** Two histories give Pail the same input, as shown below. [Doubt pages](../saying-when-blind.md).

**What is left.** If the record and the states are both lost, an alert pages again (`TestBugAnAlertWhoseRecordAndStatesAreLostDoesNotPageAgain`). Nothing then says whether it was ever sent.

**Why no fix is possible.** In one history the alert paged, and all traces of that were lost. In the other its rows came while no node ran, and the same objects were lost. The buckets are equal, and only the second must page.

**What was done.** The ledger in [the record](../rule-records.md) outlasts `ALERTS` and the state lines (`TestAnAlertWhoseSeriesAndStatesARepairGaveUpDoesNotPageAgain`). If it is lost too, the stated policy is to page with the annotation `pail_doubt` (`TestAnAlertWhoseRecordAndStatesAreLostPagesAgainMarked`). The rest of this page is about the engine of b2bf69e.

**Found by** whom was not recorded.

**How it shows.** A repair gives up both an alert's `ALERTS` and its group's states, but not its cause. A replay then fires it again, within 6 hours.
The same happened after a repair that lost only `ALERTS`, or after a rival's commit that landed minutes late, if reading the states took over a second (ALE-10).

**Fix.** A search that fails now puts the late alert off. A replay is tried again as after any failure, and a rival's news stays unheard until a later pass. The present still waits only a second.

**Tests.** `TestAReplayWaitsForStatesThatAreSlowToRead`, `TestARivalsLateCommitWaitsForStatesThatAreSlowToRead`. Both paged twice before.

**Cost.** While the states are slow, such an alert comes about 10 minutes later, and each pass of its group can take a second or two more. One more optional field in a state.

**Why the rest stays.** With both lost, the store is just as it would be had the row come late, and then the alert must fire. Ending all replays at a repair was tried, and dropped the alerts of late rows (RUL-9).
States that stay unreadable say no more than lost ones. Any wait must end, or it loses the alert that has not paged, so after 10 minutes it is sent. A deleted group does not wait.
`TestBugAnAlertWhoseSeriesAndStatesARepairGaveUpDoesNotPageAgain` shows the first case.

**Meanwhile.** After a repair, check an alert against the pages of the last 6 hours. Its cause was real.
