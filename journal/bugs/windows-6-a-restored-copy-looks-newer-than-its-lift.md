# windows-6: a restored `deletions` looked newer than its lift

Status: fixed

**Found by** a model that tested the fixes to repair and retention.

**How it showed.** A backup was copied over a lift, and the catalog and the witness were lost. The deletion, which 872a33df had made, stood again and took a later sample.

**Cause.** The first fix of [windows-4](windows-4-a-namesakes-note-lifts-a-deletion.md) dated such a deletion by its object, and a restore renews that date.

**Fix.** That was undone. The note has a hash of the deletion's tenant, signal and times.

**Test.** `TestAnUndatedDeletionIsLiftedOnlyByItsOwnNote`.

**Cost.** None.
