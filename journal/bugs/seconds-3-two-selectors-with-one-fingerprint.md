# seconds-3: a repair can take the note of one deletion for the lift of another

Status: open

**Found by** a model that tested the second fixes of repair and limits.

**How it shows.** A deletion is lifted, a backup from before it is put back, and 872a33df repairs the store. It then makes a deletion with the same number, tenant, signal and times, but another selector.
If the catalog and the witness are lost after that, a repair lifts the second, and its rows show again.

**Cause.** A note's fingerprint leaves the selectors out, so that it keeps nothing of what was deleted.

**Fix.** None was tried.

**Test.** `TestBugANoteIsNotTakenForThatOfAnotherSelector` in internal/store/catalog.
