# SEC-21: a saturated HTTP/2 connection was reset, with the requests under way on it

Status: fixed

**Found by** reading the code. Who read it was not recorded.

**How it showed.** 249 requests of one connection were given up, and their handlers took a while to end. The client sent more. After 3 s the node
reset the connection, and its one patient request failed. Behind a proxy that would be another tenant's. Peers are not affected: their connections are not metered.

**Cause.** The server queues a stream while all its handlers are taken. Each such stream was charged 384 KiB as a stray until the connection was idle, which it never was.

**Fix.** The first stray has the client sent GOAWAY. Requests under way end as usual, and new ones go to another connection. For that each connection
has an HTTP/2 server of its own. Strays are still charged until the GOAWAY is written, so a client that does not read gains nothing.

**Test.** internal/api/httpd `TestAConnectionWhoseHandlersAreAllTakenEndsInGoodOrder`, which failed with a reset before the fix.

**Cost.** A request that the server answers by itself, such as one with too many headers, now makes its client open a new connection.
