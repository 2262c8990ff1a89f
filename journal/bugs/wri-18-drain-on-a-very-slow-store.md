# WRI-18: SIGTERM lost buffered writes if the bucket answered, but very slowly

Status: fixed

**Found by** a run of 250 random drains.

**How it showed.** Of 250 random drains after a burst of buffered writes, 22 ran out of time. Each had puts of 5 s, or a link of 0.4 MB/s to the bucket.
With links that narrow just as the burst comes, and puts of up to 9 s, 229 of 400 did. Strict writes were not affected.

**Cause.** A node answered from memory for as much as its link had carried so far, which says nothing about the next 25 s. And what it owed then shared
its link and its four flights with writes that nobody had been promised, in uploads that were given up after 15 s.

**Fix.** A node owes at most 512 KiB, whatever it has measured. If it still owes anything a second after SIGTERM, it sets all other uploads aside, and commits what it owes
as one segment, with all the time that is left. That replaces the two earlier rules for a draining node, about the order of its queue and about links that are not measured.

**Tests.** internal/ingest: `TestBufferedWritesAreDrainedOverAVeryNarrowLinkToASlowStore` and `TestBufferedWritesAreDrainedWheneverTheStoreTurnsSlow`. Both failed without the fix.
The second has puts of up to 7 s, links down to 0.2 MB/s, and zones that stop all at once. It passed 1,500 seeds, and keeps 100.

**Cost.** A buffered write waits for its commit if the node would owe over 512 KiB, encoded. That was 4 MiB, or 0.8 s of a measured link, but strict writes counted too.
On a slow store, a strict write that is in flight at SIGTERM may take one commit longer.

**Tries that failed.** Committing acknowledged writes first brought 38 such drains down to 22. The smaller bound alone brought the 229 down to 140.

**What was left.** With puts of 8 or 9 s, 5 of those 400 drains still lost writes, and said so. That became WRI-20.

**Tried against the fix.** Some 900 random drains of 1 to 4 ingesters, with strict and large writes in flight, fenced lanes, a node that had lost the bucket for good, and puts that failed, were held or were lost until as late as 19 s after SIGTERM, lost nothing.
One more fault did: the records of both lanes never got an answer, while other keys did. Only an upload that timed out had such lanes replaced, and a rescue has no timeout. Now a draining node looks for stuck lanes every 3 s.
`TestBufferedWritesAreDrainedWhenBothLanesAreStuck` was seen to fail without that. If a lane's registration is never answered either, however often it is put, the drain still fails and says so, as it did before.
