# relays-3: writes that waited over HTTP/2 got their tenant's reads refused

Status: fixed

**Found by** a model that tested gRPC senders and proxies. The fix of [outside-7](outside-7-a-waiting-write-holds-the-connection.md) caused it.

**How it showed.** While the bucket was down and 300 writes waited, up to 6% of the tenant's `any` reads with 4 KB of parameters got 429.

**Cause.** The bodies that were read ahead were charged to the account of the reads' parameters.

**Fix.** They have an account of their own. Since [relays-1](relays-1-waiting-writes-were-read-in-vain.md), few are read ahead at all.

**Test.** internal/api: `TestTheBodiesOfWaitingWritesLeaveRoomForTheParametersOfReads`.

**Cost.** None.
