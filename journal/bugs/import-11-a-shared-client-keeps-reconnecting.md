# import-11: a shared Go client opens a connection for most writes

Status: fixed

**Found by** a model that tested the fixes of the import, the client and the page. 200 writers made 4,100 connections for 6,000 writes. The fix of clients-17 caused it, and no release had it.

**Cause.** HTTP/1 keeps two idle connections by default.

**Fix.** The client keeps all until they time out.

**Test.** `TestCallsAtOnceKeepTheirConnections`.

**Cost.** None.
