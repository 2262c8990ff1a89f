# core-4: when the leader reaches no query node, nothing is compacted

Status: fixed

**Found by** a model that tested the core.

**How it showed.** Every link between three ingesters and two query nodes was cut. After three minutes the store had no block, and every read got 503 for want of memory.

**Cause.** The leader dropped the query nodes, and they read that roster from the bucket. Only a node that the roster names flushed, merged or evaluated rules.

**Fix.** While the roster has no query node, those that cannot reach the leader stand in. They share out the shards and the rule groups among those of them that answer pings, and a shard's earlier holders come first.
Stand-ins that cannot reach each other each do all the work, which is safe. A rule's results still need an ingester on the stand-in's side, and wait for one otherwise.

**Test.** lab/sim: `TestQueryNodesThatTheLeaderCannotReachCompact` and `TestQueryNodesThatTheLeaderCannotReachEvaluateRules`.

**Cost.** With every link cut, each query node loads and flushes every shard.
