# relays-2: valid gRPC writes ended with a reset connection

Status: fixed

**Found by** a model that tested gRPC senders and proxies. The fix of [WRI-23](wri-23-a-distant-senders-body-came-too-slowly.md) caused it.

**How it showed.** 300 connections each had two writes of 1 MB under way, to a node of 512 MiB. In 8 s, up to 234 calls ended with a reset, and 50 more were turned away. 872a33df had none of either.

**Cause.** A connection paid for its window as that filled, and was closed if its tenant had no room, though the client had kept to the window.

**Fix.** The node leaves a frame in the socket until it can pay for it, or handlers have read what came before. Windows may fill only the first half of a tenant's share, so that they get no request turned away.

**Test.** internal/api/httpd: `TestAConnectionThatCannotPayForItsWindowWaitsAndIsNotClosed`. `TestAConnectionPaysForAsMuchOfItsWindowAsIsUnread` had counted the connections that were not closed, and now counts the bytes that the node takes, against the same bound.

**Cost.** Meanwhile the connection's later frames wait too, for as long as a write waits at the door, which is 4 s at most.
