# SEC-26: calls for a fresh proof piled up at the leader while the bucket stalled

Status: fixed

**Found by** whom was not recorded.

**How it showed.** With a lender that does not answer, a node began a new call for each strong read, and each lasted 20 s though its read had gone.
At 2,000 strong reads a second the leader would hold 40,000. That it then runs out of memory was not shown.

**Fix.** A node has at most 64 under way. Later reads share the next.

**Test.** query `TestANodeHasFewCallsForAProofUnderWay`, seen to fail without the fix.

**Cost.** When proofs take over 0.64 s and a node has a hundred strong reads a second, some wait for an earlier call to end.
