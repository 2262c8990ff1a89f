# relays-1: under a backlog of gRPC writes, a node stored 0.4 times what 872a33df did

Status: fixed

**Found by** a model that tested gRPC senders and proxies. The fix of [outside-7](outside-7-a-waiting-write-holds-the-connection.md) caused it.

**How it showed.** 500 connections each sent batches of 3 MB to a node of 1 GiB. In 20 s it stored 792, where 872a33df stored 1,977.

**Cause.** The body of every write that waited was read meanwhile. Those bodies took the memory, so most writes were read whole and then refused.

**Fix.** A body is read ahead only while another tenant has a request on its connection. On two cores the node then stored 1,064, and 872a33df 1,230.
With two tenants mixed in five streams of each of 100 connections, it stored 735 against 440. Each is one run. Taking a refused write out of the door's queue gained nothing, and was left out.

**Test.** internal/api/httpd: `TestAWriteThatWaitsAloneOnItsConnectionIsNotReadMeanwhile` and `TestAConnectionIsSharedOnlyWhileTwoTenantsHaveRequestsOnIt`.

**Cost.** A tenant's waiting writes hold up its own other bodies on their connection, as in 872a33df.
