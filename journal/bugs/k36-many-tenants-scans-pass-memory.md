# K36: the scans of many tenants took a node past its memory

Status: fixed

**Found by** a model that read the journal and the manual against the promises.

**How it showed.** Fifty tenants that each had eight reads of 64 lagging shards held 1.2 GB in scans, on a node of 1 GiB.

**Cause.** Scans under way were bounded for each tenant, and not for the node. Charging them to the node's memory had deadlocked small nodes, and was undone.

**Fix.** The node has room for four times one tenant's scans, apart from its budget. A read takes its share at once, before it holds any, so none can deadlock.
A quarter is kept for tenants' first reads, and of the rest a tenant may hold as much as it leaves free.

**Test.** internal/query: `TestTheScansOfManyTenantsFitInANodesMemory`, which was marked, and `TestTheWaitingScansOfManyTenantsLeaveRoomForTheNext`.

**Cost.** While a dozen tenants or more flood lagging shards, another's read of several shards can wait, and get 429.
Other memory that the budget does not count is listed in [SEC-20](sec-20-random-hostile-requests.md).
