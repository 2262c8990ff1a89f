# expiry-1: rows and alerts' state outlive a tenant's shorter retention

Status: partly fixed

**Found by** a reading of the journal and the manual. It is a part of K57.

**How it showed.** In a quiet store, a tenant with 6 hours beside others with 30 days kept rows for about twice as long.

**Cause.** New rows kept joining their block, which is kept from its last arrival.

**Fix.** Until a shorter retention has taken a block's rows, the block merges only with those that came in the same quarter of that retention. In the test the oldest row is now 6.5 hours old.

**Test.** `TestASteadyTrickleDoesNotKeepOldRowsForLong`. `TestBugAnAlertsStateGoesByItsTenantsRetention` is marked.

**Cost.** A quiet shard has a few more small blocks for each shorter retention.

**What is left.** Alerts' state, with its labels, is kept for the store's retention.

**Why no fix is possible.** A tenant's retention may be a minute. An alert that has fired must still be resolved after a restart, and a late row must find the state of its time for six hours. Both need the labels after P163 would have removed them.
To keep the state for less long than the store's retention would be possible, and was not tried.
