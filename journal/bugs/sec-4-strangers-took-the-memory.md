# SEC-4, SEC-5: a client without a credential ran a node out of memory, or got everyone refused

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** 151 requests with short headers and no body killed a node of 1 GiB. So did 56 HTTP/2 connections whose refusals nobody read, at 512 MiB.
45 requests without a credential, or one tenant's five live tails, got every other request 503.

**Cause.** A request was charged only while its handler ran, though the server holds it for longer. Unfinished headers were counted by their size on the wire,
and a peer's handshake not at all. All requests drew on one pool, before their credential was looked at.

**Fix.**

- A connection is a stranger's until it shows a credential. Strangers have a pool of their own, in which they get only each other closed (sched/conns.go).
  The oldest of the size that holds most goes first. New ones are let in by rounds, so a flood cannot push a client out at once.
- Headers and handshakes are charged as they arrive, for what they take once parsed (api/httpd/headers.go).
- A request is charged until the server lets go of it: until the connection is idle or closed, or the HTTP/2 stream is closed.
- A tenant's requests may hold three times what they leave free.
- Relatives that were found on the way: the HTTP/2 server answers some requests without any handler, and queues answers to pings. api/httpd/http2.go follows
  the frames, reads nothing after a request's headers until a handler has charged for them, and charges the rest at their worst. And the page was compressed
  for each request, by a compressor that nobody paid for. Now each file is compressed once.

**The flood test that failed on crowded cores.** `TestFloodsOfConnectionsLeaveRoomForPeers/streams` failed again on the old build, on two cores beside six busy loops:
`pail status` could not read the node's meter in its 2 s. By reading, the node started a goroutine for each of 50,000 streams before it refused any, and a peer's
unfinished handshake counted as an idle connection, which each admitted stream could close. Now a connection takes no stream after its first refusal, and no request closes a stranger.
Under the same crowding it then passed six runs of six. That was chance: the cause was [SEC-27](sec-27-a-flood-of-headers-kept-peers-waiting.md).

**Tests.** cmd/pail/strangers_large_test.go, and internal/sched/conns_test.go. The two older tests in the latter now give each connection a credential first,
and expect three quarters for one tenant where they expected seven eighths for all.

**Cost.** One tenant can have a seventh fewer requests under way. Over HTTP/1 a request without a credential ends its connection, so with authentication on a
health check dials each time. A credential is hashed twice. An HTTP/2 request takes two more goroutines. A node of 256 MiB takes 2,500 new connections a second
that show no credential, and larger nodes more. The metric of memory has a new `use`, `strangers`.

**Tried, and failed.** To close the oldest of the heaviest size, and no more. A flood of long headers spreads over many sizes, so new connections were the heaviest.

**Tried against the fix.** 2,000 clients with TLS came at once to a node of 1 GiB, over HTTP/1 and HTTP/2, some with 150 ms amid their handshake. All were served, where the old build dropped a fifth of those with HTTP/2.

One thing broke. A refused HTTP/2 stream was charged to the share that had just refused it, which closed its connection. So the client got no 503, and every request under way
on that connection failed: behind a proxy, other tenants' too. Now the refusal is sent, the connection takes no new stream, and those under way end as usual.
The test is `TestARefusedStreamLeavesTheOthersOfItsConnectionAlone` (internal/api/httpd).

And on crowded cores a flood of long headers took a node of 256 MiB to 320, or cost an honest client its connection. What strangers held was bounded, but by having each other closed they
made 600 MB of garbage a second, which piled up whenever the collector was kept from a core. Now strangers with long headers are read in turn, no faster than fills their pool in 0.4 s.
In five runs each, the peak went from 192-255 MiB and two failures to 111-158 and none. The test is `TestPacedStrangersTogetherGoThroughTheirPoolNoFasterThanNewcomers` (internal/sched).

A connection whose handlers were all taken could be reset. That is [SEC-21](sec-21-a-saturated-connection-was-reset.md).
