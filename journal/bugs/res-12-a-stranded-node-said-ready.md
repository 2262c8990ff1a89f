# RES-12: a node that could do nothing said that it was ready

Status: fixed

**Found by** a model that tested the renewal of credentials for the bucket.

**How it showed.** A node that had lost the bucket and all of its peers refused every write and ordinary read, and `/ready` gave 200, so a balancer kept sending it clients. So did a node that refused everything for being cut off.

**Cause.** Readiness was decided once.

**Fix.** `/ready` gives 503 while the node refuses both reads and writes for being cut off. It also does while the node reaches no peer and has failed to read five checkpoints.
Nodes that reach each other stay ready in an outage of the bucket, and so does a store's only node, since they answer `any` reads and no other could do more.

**Tests.** lab/sim: `TestANodeIsNotReadyWhileItReachesNeitherTheBucketNorAPeer`, and `TestNodesStayReadyInAnOutageOfTheBucket`, which guards the fix.

**Cost.** If all other nodes die during an outage of the bucket, the last one leaves its balancer, though it would answer `any` reads.
