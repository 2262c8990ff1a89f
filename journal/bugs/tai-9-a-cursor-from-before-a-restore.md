# TAI-9: long after the whole bucket was restored, a live tail with an older cursor skipped lines in silence

Status: partly fixed

**How it showed.** In the simulator, a tail read three lines, and the whole bucket was put back as it had been before them. New lines were written.
The tail went on only after a repair, or after 34 changes of leader. It lacked some of the new lines, and gave no error. A tail that goes on sooner is closed, as [TAI-5](tai-5-a-rollback-hid-lines-from-a-tail.md) says.

**Cause.** A checkpoint knows its last 32 terms, and a rebuilt one none. A cursor from before those went on from its floor, but after a restore that epoch too has been counted twice.
With only the catalog put back it has not: a floor moves by flushes, and their records show the rollback.

**Fix.** Such a cursor is refused, with the error of a gap, if it names a commit that the store does not have.

**Test.** lab/sim `TestALiveTailSkipsNoLineInSilenceLongAfterTheBucketWasRestored`, both of whose cases failed before.

**What is left.** A cursor names no commits of retired lanes, nor those that it has passed by epochs. So it shows nothing if every ingester that wrote after the copy had been gone for a while,
or if the tail was still catching up. `TestBugALiveTailOfAnIdleStoreSkipsNoLineInSilenceLongAfterARestore` fails so.
To tell for sure, the checkpoint would have to keep every term for the whole retention, and through a repair that finds no checkpoint. To refuse all older cursors would bring back [TAI-2](tai-2-a-tail-that-is-away-closes.md) for every repair.

**Cost.** A tail that has sent lines whose records were then lost may close at the repair, where it went on. No format changed.

**Tried against the fix.** In the simulator, a tail resumed after 34 restarts of all nodes, and after repairs that lost nothing: without the checkpoint or the whole catalog, with its lanes retired 15 minutes before, and at a node that had been paused or could not read the checkpoint. It was never closed, and sent each line once.
