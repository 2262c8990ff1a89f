# K49: a store that has lost both `store` and `witness` cannot be mended

Status: open

**Found by** a reading of the journal and the manual.

**How it showed.** Repair asks for an earlier version of `store`.

**Cause.** Rows are found by hashes whose secret was only in those two objects.

**Fix.** None was tried. Every row would have to be written again under a new secret.

**Test.** `TestBugRepairMendsAStoreThatHasLostBothCopiesOfItsIdentity` is marked.

**Cost.** None.
