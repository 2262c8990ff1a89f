# TES-13: a test of how often a segment is read failed when a replica moved

Status: fixed

**Found by** runs of `TestACommitEntersEachZoneOnceThroughTheBucket`, which failed now and then.

**How it showed.** `TestACommitEntersEachZoneOnceThroughTheBucket` failed in about one run of 150, with a segment that had one reader or three, for two.

**Cause.** The test's first writes give the shards a cost. In each of six traced failures the leader then changed the roster, 2.5 s into the count, and the replica that moved fetched the older commits, as it must.

**Fix.** The test counts until a leader begins to change the roster. Its workload, timing and limits are the same, and it still demands all 21 segments before then. It then passed 711 runs of 711.

**A rarer cause.** One more traced run had a third reader because a get took 150 ms, and the fetch was hedged. That is allowed too.
Now a zone's second reader is excused only if the first one's get was unanswered for 135 ms, and its gets still count toward the limit.
The test then passed 442 runs of 442, and 15 of 15 with one reply held for 300 ms. It failed 3 of 3 when each node was made to choose its own reader.

**Cost.** None: only the test changed.
