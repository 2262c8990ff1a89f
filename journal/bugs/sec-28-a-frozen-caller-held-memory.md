# SEC-28: a frozen node stalled a tenant's queries on another for 70 s

Status: fixed

**Found by** a run of real nodes, one of which was stopped with SIGSTOP.

**How it showed.** A real node was stopped with SIGSTOP while 30 of its queries had replies of 5 MB under way from a node of 256 MiB. The tenant's next large query there had no answer in 20 s, in three tries of three.

**Cause.** Since [SEC-22](sec-22-replies-to-peers-were-unpaid.md) a reply stays in its tenant's account until the caller takes it. Only gRPC's keepalive, of 70 s, found that the caller never would.

**Fix.** A node closes the connection of a caller that has taken less than 32 KiB in 3 s, if a large reply is held for it and any task is waiting for memory.
To end only the call would free nothing, since gRPC keeps what it has queued. The 3 s are counted in ticks, so a node that was stopped itself blames nobody.

**Tests.** peer `TestAFrozenCallerDoesNotKeepMemoryThatOthersWaitFor`, seen to fail without the fix. `TestAFrozenCallerGetsItsReplyIfNobodyNeedsTheMemory` and `TestASlowCallerGetsItsReplyThoughOthersWait` hold the other side.
With real nodes as above, no query then took over 3.3 s, in three tries.

**Cost.** When such a caller wakes, all its calls to that node have failed. Its scans go to another replica, or get 503 if there is none, as in two of those tries. No format or protocol changed.
