# windows-4: repair took an undone history's note for the lift of a new deletion

Status: fixed

**Found by** a model that tested the fixes to repair and retention.

**How it showed.** A restore had left `lifts/`, and a new deletion got a number that had a note. Then the catalog was lost. Repair dropped the deletion, and its rows showed.

**Cause.** Since the fix of [doors-4](doors-4-new-marks-outlast-a-rollback.md), numbers can be given out again. A deletion that only `deletions` had was still matched by its number.

**Fix.** It must also have been made before the note. `deletions` now has each one's date, and where 872a33df has left that out, the object's own date does.

**Test.** `TestARebuildDoesNotLiftADeletionByItsNamesakesNote`.

**Cost.** None.
