# ALE-16: an alert pages twice if nothing shows that it has paged

Status: open

**How it shows.** A repair gives up both an alert's `ALERTS` and its group's states, but not its cause. A replay then fires it again, within 6 hours.
The same happens after a repair that lost only `ALERTS`, or after a rival's commit that lands minutes late, if reading the states takes over a second (ALE-10).

**Why it stays.** With both lost, the store is just as it would be had the row come late, and then the alert must fire. Ending all replays at a repair was tried, and dropped the alerts of late rows (RUL-9).
A longer search would help in the second case, but it is part of an evaluation, so present alerts would wait for old blocks. Putting the late alert off until the search has worked is untried.

**Test.** internal/rules: TestBugAnAlertWhoseSeriesAndStatesARepairGaveUpDoesNotPageAgain. It shows the first case.

**Meanwhile.** After a repair, check an alert against the pages of the last 6 hours. Its cause was real.
