# guards-4: one long purge stopped all of a node's merges

Status: fixed

**Found by** a model that tested the limits.

**How it showed.** After a deletion by a slow regular expression, no other tenant's blocks were merged for minutes.

**Cause.** The merger planned again only once every job of a plan had ended.

**Fix.** Purges run beside the merges, and none waits for another's end. Each takes its cores and memory as its tenant, and is stopped if its block is replaced.

**Test.** `TestAPurgeThatNeverEndsHoldsUpNoOtherTenant`, whose deletions pass no check of their cost.

**Cost.** Purges may hold twice a task's memory beside the merges. Two tenants with slow purges of large blocks can fill that, and then other purges wait. `pail_merges_due` no longer counts purges.
