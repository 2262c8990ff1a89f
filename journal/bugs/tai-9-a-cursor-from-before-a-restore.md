# TAI-9: long after the whole bucket was restored, a live tail with an older cursor skipped lines in silence

Status: partly fixed

**Found by** a run of the simulator.

**How it showed.** In the simulator, a tail read three lines, and the whole bucket was put back as it had been before them. New lines were written.
The tail went on only after a repair, or after 34 changes of leader. It lacked some of the new lines, and gave no error. A tail that goes on sooner is closed, as [TAI-5](tai-5-a-rollback-hid-lines-from-a-tail.md) says.

**Cause.** A checkpoint knows its last 32 terms, and a rebuilt one none. A cursor from before those went on from its floor, but after a restore that epoch too has been counted twice.
With only the catalog put back it has not: a floor moves by flushes, and their records show the rollback.

**Fix.** Such a cursor must show that it belongs to this history, or gets the error of a gap. The store must have every commit that the cursor names, and its anchor (query/anchor.go).
The anchor is the last epoch that has lines in a block, and the position of the lane that wrote that block. That record was written after the epoch was numbered, and a catalog keeps the end of every lane, through repairs too.
So a store that has the record has the same epochs up to there. The cursor gives up its later epochs, which held no line, and reads them again.

**Tests.** In lab/sim, these failed without the fix: `TestALiveTailSkipsNoLineInSilenceLongAfterTheBucketWasRestored`, `TestALiveTailOfAnIdleStoreSkipsNoLineInSilenceLongAfterARestore/a_repair`,
`TestALiveTailThatWasCatchingUpSkipsNoLineInSilenceLongAfterARestore` and `TestALiveTailThatLostNoLineToARestoreSendsAllTheNewOnes`.
`TestLiveTailsGoOnFromCursorsThatNoCheckpointRemembers` holds the other side: ten cursors from all stages of a store's life go on, with each line once. query `TestACursorWithoutAnAnchorGoesOnOnlyWhereItNeedsNone` has the older cursors.

**Cost.** A cursor has a new version, about 21 characters longer. No stored format changed. A node that serves tails looks at each block's entry once for each checkpoint.
A tail may close at a repair, or after 32 leaders, where it went on: if records that it rests on were lost, if its newest flushed lines were in a hole, or if its cursor is of version 2.

**Tried against the anchor.** A cursor of c82c954 has none: [TAI-10](tai-10-an-old-cursor-after-a-restore.md).

A repair also takes in blocks whose flush was never recorded. With such a block as its anchor, a tail skipped a line after a restore and a second repair, since the writer's records showed nothing.
Such a block has lines that are yet to be flushed again, or that another writer has flushed too. In both cases the store must now have that very block, or still be on that repair.
`TestALiveTailThatHasReadAnUnrecordedBlockSkipsNoLineInSilenceLongAfterARestore` failed before, and query `TestAnAnchorDoesNotRestOnOneOfTwoWritersOfWhatARepairFound` has the second case.
So a tail that stops between a repair and the next flush of logs may close if it resumes after another repair. To doubt every block that a repair found closed a tail that had lost nothing.
The second case is not seen if the other writer's block had been lost or had expired before the repair. That was not run.

Tails went on, with each line once, after merges and a repair: without the checkpoint, without the whole catalog 20 minutes after their anchor's writer had gone, and without the catalog and the records of the open compaction lanes.
4,000 made-up and garbled cursors caused no panic.

**Tries that failed.** At first only the cursor's commits were checked. But a cursor names no commits of retired lanes, nor those that it has passed by epochs.
To keep every term would not outlast a repair that finds no checkpoint, and to refuse all older cursors would bring back [TAI-2](tai-2-a-tail-that-is-away-closes.md) for every repair.

**Tried against the first fix.** In the simulator, a tail resumed after 34 restarts of all nodes, and after repairs that lost nothing: without the checkpoint or the whole catalog, with its lanes retired 15 minutes before, and at a node that had been paused or could not read the checkpoint. It was never closed, and sent each line once.

**What is left.** A catalog does not say which of the blocks that a repair found were recorded. So an anchor can rest on a lone one that was not, and a tail could then skip lines after a restore. And a tail can close after a repair that lost none of its lines. To doubt more blocks trades the first for the second. `TestBugAnAnchorDoesNotRestOnALoneBlockThatWasNeverRecorded` and `TestBugAnAnchorHoldsAfterARepairThatLostNoLine` in internal/query show both on the anchor.

**Attempt.** An anchor was made to doubt every block from before the last repair. The first of those tests then passed, but tails that had lost nothing were closed:
`TestALiveTailThatLostNoLineToARestoreSendsAllTheNewOnes/a_repair` and `TestLiveTailsGoOnFromCursorsThatNoCheckpointRemembers/a_repair` failed. That would break P167 after two plain repairs, so it was undone.
