# LOG-18: a log write that a node stopped decoding as it shut down got 400

Status: fixed

**Found by** a tester of the clients, on real processes.

**How it showed.** A valid write that was in its decoder at the end of a drain got 400, "this node is shutting down". Senders drop a batch on 400.

**Cause.** Every error without a class from a decoder of logs was taken for the request's fault, and so was the node's own, which comes back from a charge for memory.

**Fix.** The error of a charge is returned as it is, as the other two signals do.

**Test.** logs/group `TestAWriteThatTheNodeStopsDecodingIsNotCalledInvalid`, seen to fail without the fix. The tester's script got 503 afterwards.

**Cost.** None.
