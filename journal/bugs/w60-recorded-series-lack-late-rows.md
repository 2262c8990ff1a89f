# W60: recorded series are not corrected for late rows

Status: limit

**Found by** a review of what the manual and the journal admit.

**How it showed.** A recorded minimum stayed at 9, though a late sample was 1.

**Cause.** A recording rule is evaluated once for each time.

**Why no fix is possible.** Until a late row comes, the store is the same as if it never would. So the rule must record without it, or wait for ever. To record that time again would make one evaluation take effect twice, which another promise forbids, and would give a series two values for one time. Set `query_offset` to the senders' lag.

**Test.** `TestBugALateRowCorrectsARecordedSeries`.

**Cost.** None.
