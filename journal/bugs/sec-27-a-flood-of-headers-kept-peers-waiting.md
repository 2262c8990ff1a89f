# SEC-27: a flood of HTTP/2 headers kept a new peer waiting for seconds

Status: fixed

**Found by** runs of `TestFloodsOfConnectionsLeaveRoomForPeers` on saturated cores.

**How it showed.** `TestFloodsOfConnectionsLeaveRoomForPeers/streams` failed now and then on saturated cores: `pail status` did not get the node's meter in its 2 s.
On three cores that other nodes kept busy it failed 2 runs of 8 with 6aee70d, and 2 of 12 after [SEC-4](sec-4-strangers-took-the-memory.md) was fixed, whose account of it was wrong.

**Cause.** The peer's connection was never closed. Its first call was only slow: up to 1.5 s in the runs that passed. The server must decode the headers of every stream, also of those
that it ignores, and here they are 250 MB. So 200 readers were always ready to run, outside the scheduler, and each step of the handshake waited for them.

**Fix.** A connection takes a turn to have headers decoded, for each 4 KiB of them. There is a turn for every four threads, and as many again for strangers.
A turn ends by itself after 2 ms, since the server reads no more after malformed headers.

**Tests.** That one, and internal/api/httpd `TestFewConnectionsAtATimeHaveLongHeadersDecoded`. Under the same load the flood test then passed 24 runs of 24, and that call took 13 to 97 ms.

**Cost.** Beside such a flood, a connection waits for the others once in each 4 KiB of its headers.

**Tried against the fix.** On a real node, 20 gRPC exporters with 3 KB of headers ran beside 200 clients that left long headers unfinished, sent malformed ones or never read. No export failed, and the slowest took 0.42 s.
Nor did one fail with 600 at once on one connection.
