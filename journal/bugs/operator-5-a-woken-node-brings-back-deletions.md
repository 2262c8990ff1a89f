# operator-5, restore-2: a node that slept through a restore brought back undone deletions

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** The second repair deleted a tenant again, with a write from after the restore, and forgot a deletion that was made since.

**Cause.** Repair took the list with the higher version, though the two were of different histories.

**Fix.** A deletion is copied to `deletions` before it is acknowledged, so one that only the witness has was undone. Repair names it and leaves it out. The version rises past both histories, so that running nodes take the change for a lift.

At first this ignored the witness's lifts too, so a lifted deletion stood again and dropped new rows (restore-2). A lift is now kept if the witness surely follows from the stored checkpoint. Otherwise the plan names the deletion that stands.

**Test.** `TestANodeThatSleptThroughARestoreBringsBackNoDeletion` and `TestALiftThatANodeRemembersOutlastsARestore`.

**Cost.** A lift that is kept shows any rows that the snapshot had not purged yet, and the plan says so. That a second repair is needed at all is [BUC-18](buc-18-a-node-that-slept-through-a-restore.md).
