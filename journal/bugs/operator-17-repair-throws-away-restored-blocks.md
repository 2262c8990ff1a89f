# operator-17: repair threw away a restored snapshot's blocks

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A snapshot was put back under a running node, to undo a retention that was too short. Repair said "No loss was found", and none of its five lines was left. The newer retention or deletion outlived the restore too.

**Cause.** The node stored its newer checkpoint as the witness. None of its live blocks was missing, so the rebuild left out all that it called garbage.

**Fix.** Once the stored checkpoint does not follow from the witness, a rebuild takes every block and every commit that the bucket has. Each row is kept for the longer of the two retentions, unless only the checkpoint went back. The plan says which retention and which deletions hold.

**Test.** `TestARestoreUndoesARetentionThatWasTooShort` and `TestRepairNamesADeletionThatOutlastsACheckpointWhichWasPutBack`.

The finder's script repaired the rollback in place, which is no longer promised. lab/bugs `TestASalvageKeepsTheBlocksThatARollbackBroughtBack` demands all five lines of a salvage, and accepts no loss.

**Cost.** Every repair of a checkpoint that was put back waits a minute for deletions that are on their way.
