# tally-2: a node that restarts on the smaller side of a partition is never found by that side

Status: open

**Found by** a model that checked clients' records against the promises.

**How it shows.** A zone of one ingester and one query node is cut from the others, and serves. Once its query node has restarted, the ingester refuses every read until the partition ends.
If the ingester restarts, the query node refuses every write. Clients that call the node with the right role are served. 872a33df shows it too.
Another model found the same (sides-4) where [only the leader is cut from the query nodes](tally-4-one-cut-link-stopped-all-ingesters-reads.md): once those have restarted, every ingester refuses every read.

**Cause.** A side is known by the last roster that listed it, and by the absent. A new process has a new id, tells only the leader and its standbys of itself, and so is in no roster.

**Fix.** None was tried. A node that no leader lists would have to tell its side of itself, and go on doing so.

**Test.** `TestBugTheSmallerSideOfAPartitionFindsAQueryNodeThatHasRestarted`, in lab/sim, is marked.
