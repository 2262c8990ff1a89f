# COL-4: after an outage, a node that made its own proofs refused every read for as long as reads kept coming

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** From 1 to 11 minutes after an outage of 25 s, none of 6,000 reads got a proof.

**Cause.** A run began every 150 ms and queued for one of three places, while its 20 s passed. Once the queue was that long, every survey was cancelled just after it began.

**Fix.** `round.Shared.AtMost` takes the place before the run and its time begin. All who come meanwhile share that one run, so there is no queue.

**Tests.** `TestProofsReturnAfterAnOutage` in internal/query, and `TestNodesWithoutPeersServeAgainAfterAnOutage` in lab/sim.

**Cost.** None.
