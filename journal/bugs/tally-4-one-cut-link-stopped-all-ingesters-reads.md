# tally-4: when only the leader could not reach the query nodes, every ingester refused every read

Status: partly fixed

**Found by** a model that checked clients' records against the promises.

**How it showed.** Only the leader's links to the query nodes were cut. The other ingesters reached every node, but answered 503 for as long as the cut lasted. 872a33df shows it too.

**Cause.** The leader dropped the query nodes, and an ingester that it still listed asked only members.

**Fix.** While the roster lists no query node, a node remembers those that were dropped, and asks them.

**Test.** `TestIngestersReadFromQueryNodesThatOnlyTheLeaderCannotReach`, in lab/sim.

**Cost.** While there is no query node at all, an ingester that has had a read pings the dead ones every few seconds, and its first read waits for that.

**What is left.** A node remembers only the ids that the leader once listed. If the query nodes restart during the cut, every ingester refuses every read again, and each query node sends each alert. A model that tested this fix found that (sides-4).
An ingester that starts over 3 minutes into the cut knows of none either. The cause is that of [tally-2](tally-2-a-restarted-node-never-finds-its-side.md), and no fix was tried.
`TestBugIngestersFindAQueryNodeThatRestartedOutOfTheLeadersReach` is marked.
