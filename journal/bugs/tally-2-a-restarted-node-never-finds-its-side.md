# tally-2: a node that restarts on the smaller side of a partition is never found by that side

Status: open

**Found by** a model that checked clients' records against the promises.

**How it shows.** A zone of one ingester and one query node is cut from the others, and serves. Once its query node has restarted, the ingester refuses every read until the partition ends.
If the ingester restarts, the query node refuses every write. Clients that call the node with the right role are served. 872a33df shows it too.

**Cause.** A side is known by the last roster that listed it, and by the absent. A new process has a new id, tells only the leader and its standbys of itself, and so is in no roster.

**Fix.** None was tried. A node that no leader lists would have to tell its side of itself, and go on doing so.

**Test.** `TestBugTheSmallerSideOfAPartitionFindsAQueryNodeThatHasRestarted`, in lab/sim, is marked.
