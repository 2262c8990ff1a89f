# windows-4: repair took an undone history's note for the lift of a new deletion

Status: fixed

**Found by** a model that tested the fixes to repair and retention.

**How it showed.** A restore had left `lifts/`, and a new deletion got a number that had a note. Then the catalog was lost. Repair dropped the deletion, and its rows showed.

**Cause.** Since the fix of [doors-4](doors-4-new-marks-outlast-a-rollback.md), numbers can be given out again. A deletion that only `deletions` had was still matched by its number.

**Fix.** It must also have been made before the note, and have the tenant, signal, times and selectors of which the note keeps a hash. `deletions` now has each one's date.

**Test.** `TestARebuildDoesNotLiftADeletionByItsNamesakesNote`.

**Cost.** None.

**Limit.** 872a33df leaves that date out. If it gives the same number to an equal deletion, and both the catalog and the witness are then lost, that one counts as lifted. The plan says so.
