# record-3, record-4: a node that has lost the bucket keeps its shards, and is still sent writes

Status: fixed

**Found by** a model that tested a cluster under load and faults.

**How it showed.** One owner of a shard was killed, and the other lost the bucket but still answered its peers. The shard was not flushed, and after a deletion its reads failed, for 3 minutes beside two sound nodes.
A query node also passed every write to its zone's ingester, which had lost the bucket, while another zone's took writes.

**Cause.** Nothing told the leader that a node had lost the bucket.

**Fix.** A node that has missed five checkpoints which another wrote says in its heartbeat that it has stalled. That makes it slow, and so the last choice for every duty, and for forwarded writes now too.
If all of a shard's holders have stalled, one more node loads it. Having the node say that it is leaving was rejected: if all query nodes lost the bucket, none would serve what it has in memory.

**Test.** lab/sim: `TestAShardWhoseOwnersLackTheBucketIsLoadedByAnotherNode` and `TestAQueryNodePassesNoWriteToAnIngesterThatHasLostTheBucket`.

**Cost.** It takes 15 to 20 s to notice, and longer for an ingester among hundreds.
