# again-4: after a restore, a deleted row that is dated ahead can show again

Status: fixed

**Found by** a model that tested the fixes to restore, repair and deletion.

**How it showed.** A deleted sample was dated two hours ahead, its deletion was lifted, and a snapshot that still had it was put back. It showed after the repair.

**Cause.** The repair ends such a deletion when the restored objects were stored, so that new rows are kept.

**Fix.** No time is guessed any more. The repair takes the deletion's rows out of the restored objects, whatever their times: see [again-5](again-5-a-repair-deletes-rows-since-a-lift.md).

**Test.** `TestALiftOutlastsARestoreAndNoDeletedRowComesBack`, with such a row in a segment and in a block. It replaces the marked test, which asked for the end of a deletion that now does not stand.

**Cost.** None.
