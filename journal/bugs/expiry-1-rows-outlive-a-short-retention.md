# expiry-1: rows and alerts' state outlive a tenant's shorter retention

Status: fixed

**Found by** a reading of the journal and the manual. It is a part of K57.

**How it showed.** In a quiet store, a tenant with 6 hours beside others with 30 days kept rows for about twice as long.

**Cause.** New rows kept joining their block, which is kept from its last arrival.

**Fix.** Until a shorter retention has taken a block's rows, the block merges only with those that came in the same quarter of that retention. In the test the oldest row is now 6.5 hours old.

Alerts' state, with its labels, was kept for the store's retention. Since format 5 each tenant's states are stored under a name of their own, which takes the retention of that tenant's logs.
That had been built before and dropped, since 872a33df looked for states only under the one name.

**Test.** `TestASteadyTrickleDoesNotKeepOldRowsForLong` and `TestAnAlertsStateGoesByItsTenantsRetention`.

**Cost.** A quiet shard has a few more small blocks for each shorter retention. States from before format 5 stay for the store's retention.
