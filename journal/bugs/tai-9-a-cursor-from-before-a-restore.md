# TAI-9: long after the whole bucket was restored, a live tail with an older cursor skipped lines in silence

Status: fixed

**Found by** a run of the simulator.

**How it showed.** In the simulator, a tail read three lines, and the whole bucket was put back as it had been before them. New lines were written.
The tail went on only after a repair, or after 34 changes of leader. It lacked some of the new lines, and gave no error. A tail that goes on sooner is closed, as [TAI-5](tai-5-a-rollback-hid-lines-from-a-tail.md) says.

**Cause.** A checkpoint knows its last 32 terms, and a rebuilt one none. A cursor from before those went on from its floor, but after a restore that epoch too has been counted twice.
With only the catalog put back it has not: a floor moves by flushes, and their records show the rollback.

**First fix.** A cursor got an anchor: the last epoch that had lines in a block, and the position of the lane that wrote that block. A store that had those records had the same epochs.
But a catalog does not say which of the blocks that a repair found were ever recorded. So an anchor could rest on one that was not, and a tail then skipped lines. To doubt more blocks closed tails that had lost nothing.

**Fix.** One store id has one history. [`pail restore`](../backup.md) makes a new id, and a cursor names its store. The anchor is gone, and a cursor goes on after any repair or any number of leaders, if the store has the commits that it names.

**Test.** lab/sim: `TestALiveTailThatLostNoLineToARestoreSaysThatItCannotGoOn`, the tests that end in `SkipsNoLineInSilenceLongAfterARestore`, and `TestLiveTailsGoOnFromCursorsThatNoCheckpointRemembers`.

**Cost.** Every tail closes at a restore. If a snapshot is put back by hand, with the nodes stopped, the store keeps its id. After a repair or 32 leaders, a cursor that names no lost commit can then skip lines again, which the anchor mostly caught. [K2](k2-a-rollback-beyond-the-known-terms.md) lists that limit.
