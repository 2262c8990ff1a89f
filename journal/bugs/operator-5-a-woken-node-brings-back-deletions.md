# operator-5, restore-2, restore-6: a node that slept through a restore brought back undone deletions

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** The second repair deleted a tenant again, with a write from after the restore, and forgot a deletion that was made since.

**Cause.** Repair took the list with the higher version, though the two were of different histories.

**Fix.** A deletion is copied to `deletions` before it is acknowledged, so one that only the witness has was undone. Repair names it and leaves it out. The version rises past both histories, so that running nodes take the change for a lift.

At first this ignored the witness's lifts too, so a lifted deletion stood again and dropped new rows (restore-2). To keep every lift failed too, since it showed rows that the snapshot had not purged yet (restore-6). Now a lift is kept if no swept segment or block of its tenant has come back. At first any tenant's counted ([again-5](again-5-a-repair-deletes-rows-since-a-lift.md)). Otherwise the deletion stands, and the plan lists it as a loss. One of series or lines then ends when the newest such object was stored.

**Test.** `TestANodeThatSleptThroughARestoreBringsBackNoDeletion` and `TestALiftOutlastsARestoreAndNoDeletedRowComesBack`.

The finder's script wanted the second repair to succeed, and 204 for a retry of the deleted line. Such a store is now salvaged into a new prefix, and a covered row is rejected.
So lab/bugs `TestANodeThatWakesAfterARollbackBringsBackNoDeletion` replaces it. It demands the same rows after the salvage, a 400 that names the deletion, and that a tenant whose deletion was undone can write.

**Cost.** Letting a lifted deletion stand again caused [again-4](again-4-a-cut-deletion-shows-rows-ahead.md) and [again-5](again-5-a-repair-deletes-rows-since-a-lift.md), whose fix has replaced it. That a second repair is needed at all is [BUC-18](buc-18-a-node-that-slept-through-a-restore.md).
