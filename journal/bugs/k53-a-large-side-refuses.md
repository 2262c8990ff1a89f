# K53: a node on a large side of a partition refused though it need not

Status: fixed

**Found by** a model that read the journal and the manual against the promises.

**How it showed.** Twelve of forty nodes were cut off, and one of them answered that it was cut off from nearly all. Of 78 nodes, a side of 16 all refused reads once the leader had dropped them.

**Cause.** A node judged its side by the eight members that follow it. Those may all be on the other side by chance, and surely are once it has read a roster that lists none of its own.

**Fix.** When all eight are dead, it also has up to 32 nodes pinged that may be on its side: the members, or those that were dropped if it is one of them. It refuses only if that sample shows too few as well.
With 32, a side of 30% is missed once in 90,000 times, and never among 40 nodes.

**Tests.** lab/sim: `TestEveryNodeOfALargeSideOfAPartitionAnswers` and `TestALargeSideThatTheLeaderOfACrowdHasDroppedGoesOn`.

**Cost.** A node that is really alone pings 32 dead peers where it pinged 8, each about every 4 s, and refuses up to 300 ms later. A large side now loads the shards that it is asked about, as it did in small clusters.
Peers that are only slow cause no more pings, since the eight must be dead.
