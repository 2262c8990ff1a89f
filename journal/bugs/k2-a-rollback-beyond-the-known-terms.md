# K2: a node that sleeps through a rollback and 32 terms takes the checkpoint on trust

Status: open

**Found by** a reading of the journal and the manual.

**How it showed.** The woken node follows the other history without objecting. No loss has been shown.

**Cause.** A checkpoint knows only its last 32 terms.

**Fix.** None was tried. To refuse all older versions would stop any node that was merely paused through 16 deletions.

**Test.** `TestBugANodeThatSleptThroughManyTermsNoticesARollback` is marked.

**Cost.** None.
