# K25: after over 32 edits, a late evaluation has the wrong text

Status: open

**Found by** a review of what the manual and the journal admit.

**How it showed.** A threshold was changed 33 times while no node ran, and the alert of its first text was lost. That is counted.

**Cause.** A shelf keeps 32 earlier texts of a group, in 8 MiB.

**Fix.** None was tried. A higher bound only moves the case. To refuse edits while a group is behind would also refuse the edit that mends it.

**Test.** `TestBugManyEditsDuringAnOutageLoseNoAlert`.

**Cost.** None.
