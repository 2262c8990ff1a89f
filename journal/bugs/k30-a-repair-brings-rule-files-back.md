# K30: a repair of the rules' index can bring deleted files back

Status: open

**Found by** a review of what the manual and the journal admit.

**How it showed.** The index and the latest shelf were lost, and an older shelf had failed to be deleted. The repair gave the tenant that one.

**Cause.** Only the index says which shelf is in force.

**Fix.** None was tried. Nothing that is left tells that shelf from the true one, and to drop it would lose all of a tenant's rules.

**Test.** `TestBugARepairBringsNoDeletedFileBack`.

**Cost.** None.
