# tally-4: when only the leader could not reach the query nodes, every ingester refused every read

Status: fixed

**Found by** a model that checked clients' records against the promises.

**How it showed.** Only the leader's links to the query nodes were cut. The other ingesters reached every node, but answered 503 for as long as the cut lasted. 872a33df shows it too.

**Cause.** The leader dropped the query nodes, and an ingester that it still listed asked only members.

**Fix.** While the roster lists no query node, a node remembers those that were dropped, and asks them.

**Test.** `TestIngestersReadFromQueryNodesThatOnlyTheLeaderCannotReach`, in lab/sim.

**Cost.** While there is no query node at all, an ingester that has had a read pings the dead ones every few seconds, and its first read waits for that. An ingester that starts over 3 minutes into such a cut has never heard of them, and refuses as before. So do all once the query nodes have restarted, which is [tally-2](tally-2-a-restarted-node-never-finds-its-side.md).
