# tally-5: no rule was evaluated while the leader's side had a query node but no ingester

Status: fixed

**Found by** a model that checked clients' records against the promises.

**How it showed.** In a partition, the last ingester of the leader's side died. None of 8 alerts was sent in 150 s, though the other side had both roles. 872a33df shows it too.

**Cause.** The groups stayed with query nodes that could not commit. Those of another side stood in only if the roster had no query node.

**Fix.** They also stand in for rules if it has no ingester.

**Test.** `TestQueryNodesEvaluateRulesWhileTheLeadersSideHasNoIngester`, in lab/sim.

**Cost.** Both sides then try to evaluate some groups.
