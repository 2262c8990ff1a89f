# TAI-5: after a rollback that nobody could notice, a live tail skipped lines in silence

Status: fixed

**Found by** a run of the simulator.

**How it showed.** In the simulator, the catalog was put back before anything had been swept. Queries found all five lines. A tail sent four, and no error.

**Cause.** The new branch numbers its epochs as the lost one did. A cursor holds all commits up to its epoch, so it took new commits for ones that it had read.

**Fix.** A cursor names the checkpoint that counted its epochs, and claims no epoch beyond that. A node whose checkpoint does not descend from it reads the stored one.
If that does not either, the tail closes and says that there is a gap. A cursor from before the terms that the checkpoint knows goes on from its floor, as it does after a repair.

**Tests.** lab/sim `TestALiveTailSkipsNoLineInSilenceWhenEpochsAreCountedTwice`, both of whose cases failed before the fix.
`TestLiveTailsGoOnAcrossARollbackAndItsRepair` passed before it too: a rollback that is noticed counts no epoch twice.

**Cost.** A cursor has about 14 characters more. A tail that resumes at a node which is a checkpoint behind costs a GET, and waits while that node has no bucket and no newer checkpoint.

**Tried against the fix.** The catalog was put back, and the tail went on only after 34 changes of leader, or after a repair. It sent each line once. A rollback past a flush is noticed, so nothing is counted twice then.
With the whole bucket put back, lines were skipped: [TAI-9](tai-9-a-cursor-from-before-a-restore.md).
