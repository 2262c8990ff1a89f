# expiry-1: rows and alerts' state outlive a tenant's shorter retention

Status: partly fixed

**Found by** a reading of the journal and the manual. It is a part of K57.

**How it showed.** In a quiet store, a tenant with 6 hours beside others with 30 days kept rows for about twice as long.

**Cause.** New rows kept joining their block, which is kept from its last arrival.

**Fix.** Until a shorter retention has taken a block's rows, the block merges only with those that came in the same quarter of that retention. In the test the oldest row is now 6.5 hours old.

**Test.** `TestASteadyTrickleDoesNotKeepOldRowsForLong`. `TestBugAnAlertsStateGoesByItsTenantsRetention` is marked.

**Cost.** A quiet shard has a few more small blocks for each shorter retention.

**What is left.** Alerts' state, with its labels, is kept for the store's retention.

**Attempt.** Each tenant's states were stored under a name of their own, which took that tenant's retention. They were then gone within the marked test's 20 minutes, though it still failed on the lines that nodes write to test the bucket, which have no tenant's labels.
But 872a33df looks for states only under the one name. Beside a new node, a real one of that release listed no alerts while one was firing. To write both would keep the labels as long as now. So it was not kept, and must wait for a format that shuts that release out.
