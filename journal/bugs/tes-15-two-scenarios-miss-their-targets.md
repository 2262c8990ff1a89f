# TES-15: two simulated scenarios miss their targets of speed with some seeds

Status: partly fixed

**Found by** the large tests, when the fix of [BUC-19](buc-19-a-node-on-a-copy-joined-the-original.md) changed the timing of every start.

**How it shows.** At 48 nodes, `zone` with silent deaths has a p99 of 618 ms with seed 1, where 600 are allowed. It had passed with that seed. No answer is wrong, and no job is given up.

| | At 46085cc | With that fix |
|---|---|---|
| Seeds 1 to 27 that miss | 8 | 11 |
| The worst p99 | 689 ms | 719 ms |
| The median of the worst job, without the balancer's time at dead hosts | 344 ms | 338 ms |

At 12 nodes, `queriers` takes 30 s to recover with seed 1, where 20 are allowed. Seeds 2 to 6 pass, and all six did at 46085cc. At 48 nodes, 14 of 17 seeds passed, seed 1 among them.
`overload` at 12 nodes passes with the three seeds that were tried, but missed its 80% with half of them on builds just before: it fails when its search finds a high capacity.

**Cause.** For `zone`, see [TES-2](tes-2-dropped-scenarios.md): the scenario's balancer holds a job at a dead host for up to 600 ms, and how many it holds is drawn anew by any change of timing. So seed 1 had passed by luck.
For `queriers`, the new nodes need all their cores for about as long as the target gives them. One cause of more misses was found and mended: see [OVE-6](ove-6-long-reads-ended-too-late.md).

**Not tried.** Making the second attempt of a job faster, which is work on speed. Nor was the timing of a start changed until seed 1 passed again, which would mend nothing.
But the mend of OVE-6 was chosen among four forms by how many seeds passed, seed 1 included, and there were too few to tell those forms apart for certain.

**With query nodes as readers** ([the decision](../catching-up.md)), seed 1 met both on one build, with 520 ms and 20 s, and had 637 ms on a later one. And `queriers` stays at the edge. At 48 nodes a shard with an eighth of the keys takes 12 s to warm,
after 2.5 s of starting and loading, where the target gives 15. A node that is given two shards to warm misses it. Now that warming begins with the tail, 2 of 18 runs at 48 nodes missed.

**With [the crew](../crew.md)**, `zone` with silent deaths at 12 nodes passed on one build, and had 621 ms on a later one. No job took over 313 ms at live hosts, so the cause is the same.

**Now that flushers [hurry](../hurrying.md)** while a zone is silent, 2 of 20 seeds miss at 12 nodes, and 1 of 12 at 48. Seed 1 has 471 ms at 12 nodes. At 48 it has 596, which is still luck.
`queriers` at 12 nodes passes with seeds 1 to 8, and is played with its 20 s again. Which change did that was not sought, and its new nodes still need all their cores for about as long as the target gives them.

**`queriers` at 48 nodes took 30 s with seed 4,** where 872a33df passed twelve seeds. It does so too with that build's door, and with its window of fetches, so neither change alone is the cause.
It showed at 37685c83, and not in the builds just before and after, since any change of timing draws the course anew. The trace shows uneven placement. One of the twelve new nodes begins to warm three shards of metrics within 2 s, a quarter of all keys, while two nodes have none.
One of the three has an eighth of the keys and no other replica yet, and takes 28.5 s where its like take 13. 
The rosters show why. A shard was taken from the node that had begun it if that had many more to load than the other owner, counting all signals. Tails of logs and traces load in 2 s.
So a node that had finished those was given the metrics of others, which began again there, though it had more metrics to warm than they had. 872a33df has the same rule.
Now a shard is taken away only if that evens out its own signal. `TestALoaderKeepsItsMetricsThoughAnotherHasLoadedItsOtherSignals` in internal/cluster/placement fails without that.

**Tests.** lab/sim `TestLargeBugASilentZoneKeepsTheP99Within600ms` is `zone` at 48 nodes with its first seed and 600 ms, under a mark.
CI plays it with the eased limit of 750 ms, and with every other demand: no violation, a steady p99 under 1 s, no job given up, and 600 ms without the time at dead hosts.
