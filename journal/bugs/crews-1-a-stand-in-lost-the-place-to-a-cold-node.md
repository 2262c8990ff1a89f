# crews-1: a spare that had stood in lost the flusher's place to a node without lanes

Status: fixed

**Found by** `TestSendersOpenNoLanesWhenTheirFlushersAreSlowOrDie/they_hang`, in lab/sim, which failed 7 of 100 runs without `-replay`.

**How it showed.** After the flushers hung, one of the senders opened its two lanes. No sender had flushed alone: the leader had made that one the flusher.
So this is not what made [a thousand nodes](../where-the-time-goes.md#a-thousand-nodes) open hundreds of lanes.

**Cause.** A spare stands in for some seconds before a flusher that hangs is dropped, and may have a pace by then. The leader hoped for the same pace from every other node, and added each one's lateness.
It added the spare's too, though its pace includes that. So microseconds chose any of the zone's nodes, and the writes moved a second time.

**Fix.** The lateness of a fit node that has a pace is not added. The simulation's test then passed 120 of 120 runs, unchanged.

**Test.** `TestASpareThatHasStoodInGetsThePlaceBeforeNodesThatAreNoQuicker`, in internal/cluster/placement.

**What is left.** An untried node still gets the place if the spare has no pace yet and others have, or if the spare was slower than the cluster's better flushers. That costs two lanes.
