# K36: the scans of many tenants can take a node past its memory

Status: open

**Found by** a model that read the journal and the manual against the promises.

**How it shows.** Fifty tenants that each have eight reads of 64 lagging shards hold 1.2 GB in scans, on a node of 1 GiB. Long regular expressions on small nodes, and HTTP/2 replies without a body, are outside the budget too.

**Cause.** Scans under way are bounded for each tenant, and not for the node.

**Fix.** None. Charging them to the node's memory deadlocked small nodes, and was undone.

**Test.** internal/query: `TestBugTheScansOfManyTenantsFitInANodesMemory`.
