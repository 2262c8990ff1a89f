# page-10: Cluster says that no write was refused while all are

Status: open

**Found by** a model that compared the web page with the API. After 180 writes that got 400, 401 or 403, it said "No problems seen". Of two tenants at their limits it names one, and its list of tenants stops at eight with no note.

**Cause.** Nodes report only 429 and 503 to it, and one complaint of each kind. No fix was tried.

**Test.** web/test/open-bugs.js.
