# page-10: Cluster says that no write was refused while all are

Status: fixed

**Found by** a model that compared the web page with the API. After 180 writes that got 400, 401 or 403, it said "No problems seen". Of two tenants at their limits it names one, and its list of tenants stops at eight with no note.

**Cause.** Nodes reported only 429 and 503 to it, and one complaint of each kind.

**Fix.** A node also reports writes that are invalid or not allowed. For each kind it names the five tenants that failed last, and says if there are more. The list of senders says how many it leaves out, and shows them on a click.

**Test.** web/test/cluster.js, and `TestRecentNamesEachTenantWhoseWritesFail` in internal/inspect.

**Cost.** Anyone who can reach a node can put a mild problem in the view for a minute.
