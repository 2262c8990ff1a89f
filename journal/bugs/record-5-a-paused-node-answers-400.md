# record-5: after a pause, a node answers a valid query with 400

Status: fixed

**Found by** a model that tested a cluster under load and faults.

**How it showed.** Nodes were paused for 35 s between the headers and the forms of queries. On waking, they answered up to half of those with 400.

**Cause.** Every failure to read a form was put down to the client, also the node's own timeout.

**Fix.** A timeout gets 503, as it does for a write.

**Test.** internal/api: `TestAQueryWhoseBodyTimesOutMayBeSentAgain`.

**Cost.** None.
