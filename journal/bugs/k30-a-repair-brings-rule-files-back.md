# K30: a repair of the rules' index can bring deleted files back

Status: limit

**Found by** a review of what the manual and the journal admit.

**How it showed.** The index and the latest shelf were lost, and an older shelf had failed to be deleted. The repair gave the tenant that one.

**Cause.** Only the index says which shelf is in force.

**Why no fix is possible.** In one history a file is loaded, and the index is lost. In the other the file is then deleted, the bucket fails to delete its shelf, and the index and the new shelf are lost. If no node ran meanwhile, the buckets are equal. The first must get the file back, and the second must not.

**Test.** `TestBugARepairBringsNoDeletedFileBack`.

**Cost.** None.
