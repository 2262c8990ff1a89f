# rules-21: a small ingester listed no alerts while one fired

Status: fixed

**Found by** a model that tested rules and alerts.

**How it showed.** It answered `/api/v1/alerts` with 200 and an empty list.

**Cause.** A file that does not fit in a node's memory is one failing rule there, which that list cannot show.

**Fix.** The node answers 503, and names the file. To pass the request on to a query node was not tried.

**Test.** `TestANodeThatCannotReadAFileListsNoAlerts`.

**Cost.** Such a node lists none of the tenant's alerts.
