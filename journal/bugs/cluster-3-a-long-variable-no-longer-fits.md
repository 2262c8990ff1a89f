# cluster-3: a variable of 5,000 values no longer fits over many tenants

Status: fixed

**Found by** a model that tried to break the fixes to the cluster.

**How it showed.** A selector of 170 KB over 100 tenants got 422 on a node of 512 MiB. 872a33df answered it.

**Cause.** The fix of guards-6 counted all the copies of a request against the query's limit at once.

**Fix.** A read keeps one copy of each large request, and its scans wait for room for theirs. Those draw on the node's memory, and not on the query's limit.

**Test.** internal/query: `TestALargeRequestIsSentToAFewTenantsAtATime`.

**Cost.** Such a query takes several rounds.
