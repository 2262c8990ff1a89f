# K25: after over 32 edits, a late evaluation has the wrong text

Status: open

**Found by** a review of what the manual and the journal admit.

**How it showed.** A threshold was changed 33 times while no node ran, and the alert of its first text was lost. That is counted.

**Cause.** A shelf keeps 32 earlier texts of a group, in 8 MiB.

**Why it stays.** This is a choice, and no proof that it cannot be fixed. Edits need no running node, so any number may come before the next evaluation, and each node holds a tenant's texts in bounded memory. Past any bound, either a text is dropped or the edit is refused. To refuse it breaks the promise that a change is followed, also for the edit that would mend the group.

**Test.** `TestBugManyEditsDuringAnOutageLoseNoAlert`.

**Cost.** None.
