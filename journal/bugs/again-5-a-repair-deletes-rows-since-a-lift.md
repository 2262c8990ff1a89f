# again-5: after a backup is copied over the bucket, a lifted deletion takes the rows since the lift

Status: partly fixed

**Found by** a model that tested the fixes to restore, repair and deletion.

**How it showed.** The backup was from before the lift. After the repair, the tenant's line from after the lift was gone.

**Cause.** The deletion stood again if any swept segment or block had come back, even another tenant's.

**Fix.** Only objects count that the backup's checkpoint knows, and that may have the deletion's rows. To go by the tenant alone failed, since its newer segments were still waiting for the sweeper.

**Test.** `TestRowsFromAfterALiftDoNotMakeItsDeletionStandAgain`. `TestBugRowsFromAfterALiftOutlastABackupThatHasTheDeletedOnes` is marked.

**Cost.** Such a repair reads those segments. A covered row that came in the backup's last 2 s can show again if it was the only one.

**What is left.** If the backup has such objects of the tenant, the deletion stands, so that its old rows stay hidden, and takes the newer ones too. The plan lists that as a loss. 872a33df kept the newer rows, by throwing the restored objects away.
If no node ran during the restore, nothing shows the lift, and nothing is listed.
