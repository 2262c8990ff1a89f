# WRI-1, PRO-1: a rolling restart lost acknowledged buffered writes

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** Three ingesters were restarted in turn. One took 25 s, exited with 1, and a few acknowledged lines were gone.

**Cause.** `Writer.Drain` only waited for a turn. A draining node has left the roster, so the other flushers no longer cue it, and as
its zone's dispatcher it gave every turn to them.

**Fix.** A draining node counts on nobody. It gives itself a turn whenever anything is queued, and takes back whatever is late at another flusher,
whatever the budget for resends. It also asks the other ingesters for turns before itself, so that it has somebody to hand its writes to if it is the one without the bucket.
A buffered write is answered from memory only while all that the node holds fits in four segments. Beyond that it waits for its commit, as a strict one does.

**Tests.** In lab/sim: `TestSIGTERMOfAZonesFirstIngesterCommitsItsQueue`, the two `TestSIGTERMCommitsBufferedWrites...`, and
`TestADrainedIngesterLosesNothingWhicheverIngesterHasAFault`. In internal/ingest: `TestBufferedWritesAreAcknowledgedOnlyAsFastAsTheyCouldBeDrained`.
On real nodes: e2e `TestLargeRollingRestartsLoseNothing`.

**What got past the first fix.** It answered from memory for what would go up in 6 s. But a node that has just started, or has never flushed, takes its link for 80 MB/s.
On a link of 3.45 MB/s it acknowledged a burst of 100 MB and lost a quarter of it at SIGTERM. With puts of 3 s a measured link lost some too, since only four segments go at once.
The bound is now those four segments: 0.8 s of the link, or 4 MiB until that is measured. That alone still lost writes at 1 MB/s, where four uploads and their hedges kept each other from arriving,
so a draining node also sends one segment at a time until it knows its link. Twice the bound failed with puts of 3 s. The test is `TestABurstOfBufferedWritesIsDrainedOnAnUnknownLinkOrToASlowStore`.

Then 150 random drains were tried, in zones of two to six with several faults at once. Six lost writes, each time of a zone's flusher that had just lost the bucket, at an interval of 1 or 5 s.
Its own turns took the writes again and again, and it asked its healthy peers only once an interval. Now a draining node hands all its buffered writes that are left to one more peer every 3 s.
The test is `TestADrainedFlusherThatHasLostTheBucketHandsItsWritesOn`.

A whole zone that was stopped at once, with puts of 3 s, still lost writes, for two reasons. Acknowledged writes that a peer gave back went to the end of the queue, behind those whose senders could still try again.
And each refusal of the hand-over above queued writes that were already going up, which crowded the link. Now a draining node takes acknowledged writes first, and a refused hand-over changes nothing.
The test is `TestAZoneThatStopsAllAtOnceCommitsItsAcknowledgedWritesFirst`, which needs both. The fix of WRI-18, for still slower stores, has since replaced the bound and the order.

**Cost.** A node that is stopped with writes in its queue opens two lanes and closes them, which is about six puts. A burst of buffered writes of over four segments is answered later, and so are those that pile up that far while the store stalls.

**What no fix can reach.** If neither the bucket nor a peer answers for the whole 25 s, buffered writes are lost, as in a crash. The node says how many, and exits with 1.
