# cluster-7: in an outage, an `any` read with a token fails if its tenant has a deletion

Status: fixed

**Found by** a model that tried to break the fixes to the cluster.

**How it showed.** A read whose token the node had long covered got 503, 15 s after the bucket went down.

**Cause.** Since the fix of tools-2, every token of such a tenant needed a fresh checkpoint, in case its write followed a lift.

**Fix.** Only a token that the node's checkpoint does not hold needs that.

**Test.** lab/sim: `TestAnAnyReadWithAnOldTokenIsAnsweredInAnOutageBesideADeletion`.

**Cost.** None.
