# WRI-23: over HTTP/2, a distant sender's large body could not arrive in time

Status: fixed

**Found by** a model that read the code of the listener.

**How it showed.** In virtual time, a body of 32 MiB took 38.7 s over a round trip of 300 ms, however fast the link. A client has 30 s, so each try would fail. gRPC always uses HTTP/2.

**Cause.** A connection's window was 256 KiB, since each connection with a request pays for all of it.

**Fix.** The window is 1 MiB. A connection still pays for 256 KiB, and for more only while that much is unread, by the frames that come and the updates that go. So a node holds as many connections as before.

**Test.** internal/api/httpd: `TestADistantSendersLargestBodyArrivesInTimeOverHTTP2`, seen to fail without the fix, and `TestAConnectionPaysForAsMuchOfItsWindowAsIsUnread`.

**Cost.** A connection is not read while over 256 KiB of it is unread and its tenant has no room for that. At first it was closed, which is [relays-2](relays-2-a-full-window-closed-its-connection.md). Beyond a round trip of 0.9 s, the largest body is still too slow.
