# record-6: SIGTERM cuts the scans that a node runs for its peers

Status: fixed

**Found by** a model that tested a cluster under load and faults.

**How it showed.** A query at an ingester got 503 when the only query node was stopped amid its scan.

**Cause.** A node that was stopping waited only for its own clients.

**Fix.** It also waits for the scans that are under way once it has handed on its shards, within the same 25 s.

**Test.** lab/sim: `TestANodeThatIsStoppedFinishesTheScansOfItsPeers`.

**Cost.** A node with a long scan takes longer to stop.
