# again-4: after a restore, a deleted row that is dated ahead can show again

Status: partly fixed

**Found by** a model that tested the fixes to restore, repair and deletion.

**How it showed.** A deleted sample was dated two hours ahead, its deletion was lifted, and a snapshot that still had it was put back. It showed after the repair.

**Cause.** The repair ends such a deletion when the restored objects were stored, so that new rows are kept.

**Fix.** The end now also takes in the times of restored blocks, and is never cut to before the start. The times of a segment's rows are not read, so those can still show.

**Test.** `TestBugADeletionThatStandsAgainCoversASegmentsRowsThatAreDatedAhead` is marked.

**Cost.** None.
