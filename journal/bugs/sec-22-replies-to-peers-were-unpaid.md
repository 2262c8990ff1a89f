# SEC-22: replies to other nodes were in no account

Status: fixed

**How it showed.** 100 fetches of one commit of 2 MiB, by callers that were slow to take them, made a node of 64 MiB hold 200 MiB.
And gRPC kept a reply of 32 MiB after its handler had returned. Both were shown in tests of one package, not on real nodes.

**Cause.** A reply to `Fetch` is a copy that nobody paid for. A scan's task ended before its reply was sent. And no handler could know when a reply had gone.

**Fix.** Sending a reply of 32 KiB or more returns once gRPC has let go of it. A scan's reply stays in its tenant's account until then.
Replies to `Fetch` have an account of their own. Without room the fetch is refused, and its caller asks another node or the bucket.

**Tests.** peer `TestALargeReplyHoldsItsHandlerUntilTheCallerTakesIt` and cluster `TestRepliesToFetchesStayWithinTheMemory`, both seen to fail without the fix.
sched `TestRepliesThatNobodyTakesStayWithinTheMemory` is of the new call.

**Cost.** A reader that is short of memory causes more reads of the bucket. A caller that is frozen with large replies under way
keeps their memory for up to 70 s, and scans that need it wait. No format or protocol changed.
