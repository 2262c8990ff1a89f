# SEC-22: replies to other nodes were in no account

Status: fixed

**Found by** tests of one package.

**How it showed.** 100 fetches of one commit of 2 MiB, by callers that were slow to take them, made a node of 64 MiB hold 200 MiB.
And gRPC kept a reply of 32 MiB after its handler had returned. Both were shown in tests of one package, not on real nodes.

**Cause.** A reply to `Fetch` is a copy that nobody paid for. A scan's task ended before its reply was sent. And no handler could know when a reply had gone.

**Fix.** Sending a reply of 32 KiB or more returns once gRPC has let go of it. A scan's reply stays in its tenant's account until then.
Replies to `Fetch` have an account of their own. Without room the fetch is refused, and its caller asks another node or the bucket.

**Tests.** peer `TestALargeReplyHoldsItsHandlerUntilTheCallerTakesIt` and cluster `TestRepliesToFetchesStayWithinTheMemory`, both seen to fail without the fix.
sched `TestRepliesThatNobodyTakesStayWithinTheMemory` is of the new call.

**Cost.** A reader that is short of memory causes more reads of the bucket. A caller that is frozen with large replies under way
keeps their memory for up to 70 s, and scans that need it wait. No format or protocol changed.

**Tried against the fix.** A real node was stopped with SIGSTOP while 30 of its queries had replies of 5 MB under way from a query node of 256 MiB. That node held 55 MB for them, and gave it all back afterwards. No answer was wrong.
In two runs of three, the tenant's next small query there had to wait: once for 67 s, and once past its client's 20 s. Its later queries were answered at once.
That is mended as [SEC-28](sec-28-a-frozen-caller-held-memory.md).
