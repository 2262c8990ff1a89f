# core-7: hand-overs take a flusher to twice its memory

Status: fixed

**Found by** a model that tested the core.

**How it showed.** Each of 32 ingesters of 256 MiB got a write of 20 MB at once. Eleven of them passed their limit, up to 538 MiB, and a quarter of the writes got 503.

**Cause.** A node took in every message of every peer at once, and only then decided whether it had room.

**Fix.** A caller first asks for room for any request of 128 KiB or more, and sends it only then. That covers hand-overs, forwarded writes, scans and lists of series alike.
A caller that does not send in time loses its room, so a frozen one holds up nobody for long. A node of 872a33df answers the question as a ping.
Merely reading late would not do, since gRPC takes in 8 MiB of each stream by itself. Having each sender flush its large writes would not cover forwarded ones, or an outage.
The same load now peaks at 225 MiB, and no write is refused.

**Test.** internal/cluster/peer: `TestLargeRequestsAreSentOnlyAsThereIsRoomAndAFrozenOneLosesIts`.

**Cost.** One more round trip between nodes for each large request.
