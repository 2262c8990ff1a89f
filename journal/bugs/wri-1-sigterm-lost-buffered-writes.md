# WRI-1, PRO-1: a rolling restart lost acknowledged buffered writes

Status: fixed

**How it showed.** Three ingesters were restarted in turn. One took 25 s, exited with 1, and a few acknowledged lines were gone.

**Cause.** `Writer.Drain` only waited for a turn. A draining node has left the roster, so the other flushers no longer cue it, and as
its zone's dispatcher it gave every turn to them.

**Fix.** A draining node counts on nobody. It gives itself a turn whenever anything is queued, and takes back whatever is late at another flusher,
whatever the budget for resends. It also asks the other ingesters for turns before itself, so that it has somebody to hand its writes to if it is the one without the bucket.
A buffered write is answered from memory only while all that the node holds would go up in 6 s. Beyond that it waits for its commit, as a strict one does.

**Tests.** In lab/sim: `TestSIGTERMOfAZonesFirstIngesterCommitsItsQueue`, the two `TestSIGTERMCommitsBufferedWrites...`, and
`TestADrainedIngesterLosesNothingWhicheverIngesterHasAFault`. In internal/ingest: `TestBufferedWritesAreAcknowledgedOnlyAsFastAsTheyCouldBeDrained`.
On real nodes: e2e `TestLargeRollingRestartsLoseNothing`.

**Cost.** A node that is stopped with writes in its queue opens two lanes and closes them, which is about six puts. A burst of buffered writes on a narrow link is answered later.

**What no fix can reach.** If neither the bucket nor a peer answers for the whole 25 s, buffered writes are lost, as in a crash. The node says how many, and exits with 1.
