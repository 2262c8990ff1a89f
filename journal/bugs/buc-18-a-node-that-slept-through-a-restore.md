# BUC-18: a node that slept through a restore and its repair makes a second repair necessary

Status: limit

**Found by** whom was not recorded.

**How it shows.** The whole bucket is put back to an older copy, and a repair makes a new catalog, all while a node is frozen. Once that node wakes, reads fail with 500, and new nodes may exit as they start.
In the runs, no write that was acknowledged after the restore was lost, and nodes that were started after a second repair answered again.

**Cause.** A rebuilt checkpoint succeeds all that came before it, so the node takes it. But the repair knew nothing of what the node remembers.
Its lanes go on in slots beyond the copy's, which leaves a gap, and its snapshots hold commits that the copy lacks. A node that is awake stores its checkpoint as the witness, and then one repair is enough.

It happens with and without the fix of [BUC-13](buc-13-a-last-record-that-vanishes-uncounted.md). Without it, the gap came with the next write. With it, the leader also counts the undone commits, so reads fail even if nothing is written.

**Not tried.** To have a node end its lanes and forget its settled commits when it first sees a rebuilt checkpoint. It would also forget acknowledged commits whose records have vanished, and so turn a refusal into a silent loss.

**Fix.** A node that meets a rebuilt checkpoint without having seen any trouble holds it against the commits that it remembers. If the catalog and the bucket both lack one, it exits and says why.
It must find out before it acts. So the repair notes the rebuild in `store`, which a writer reads before each commit, and a survey's question says which rebuild it comes after. Either makes the node read the checkpoint first.

**A try that failed.** The writer read the checkpoint before a commit only if it had not for 10 s. One that slept for less still went on behind a gap.

**Test.** lab/sim: TestOneRepairIsEnoughThoughANodeSleptThroughARestoreAndThatRepair, for a query node and for the writer. It was marked, and then wanted the sleeper itself to answer.

**Cost.** One put for each rebuild, and no request otherwise.

**What is left.** If the snapshot is sound and no node objects, the repair rebuilds nothing and leaves no trace. A node that wakes later then objects, and reads fail until a second repair. `TestBugANodeThatSleptThroughTheRepairOfASoundSnapshotNeedsNoSecond` is marked.

**Attempt.** A node exited instead of objecting if the stored checkpoint had gone on without it, and a new node would have accepted that. The marked test still failed: fsck found the stored checkpoint contradicted all the same.
And `TestARepairStraightAfterARestoreUnderRunningNodesMendsTheStore` failed too, since a running node no longer recovered once something else had gone on from the restored checkpoint. It was undone.

**With `pail restore`** the case does not arise, since the sleeper is of another store. After a rollback by hand, its objection now calls for a salvage.
