# again-5: after a backup is copied over the bucket, a lifted deletion takes the rows since the lift

Status: fixed

**Found by** a model that tested the fixes to restore, repair and deletion.

**How it showed.** The backup was from before the lift. After the repair, the tenant's line from after the lift was gone.

**Cause.** A repair had only one way to keep a backup's deleted rows hidden: to let their deletion stand again. A deletion goes by content, so it took the newer rows too.
And the backup overwrites every object that showed the lift, so only a running node knew of it.

**A try that failed.** The deletion stood only if some restored object might have its rows. That is just the usual case.

**Fix.** A lift puts a note under `lifts/`, a key that no earlier backup has. A checkpoint from before a note is refused. The note says which objects had been swept by the time of the lift, and only those can have the deleted rows.
The repair itself rewrites such blocks and commits without them, and the deletion stays lifted. A running node's checkpoint does for a note that the restore has removed.
The rewritten objects wait for the sweeper, so no rebuild now takes what a stored checkpoint calls garbage, if that has all its blocks.

**Tests.** internal/repair: `TestRowsFromAfterALiftOutlastABackupThatHasTheDeletedOnes`, which was marked, and `TestALiftOutlastsARestoreAndNoDeletedRowComesBack`. lab/sim: `TestRestoresAndRepairsLoseOnlyWhatTheySay` now copies backups over the bucket.

**Cost.** One object for each lift, kept for ever, with about ten bytes for each lane that the store has had. One more listing when a node starts or has lost sight of the checkpoint.

**Limits.** 872a33df puts no note: see [lifts-3](lifts-3-a-lift-without-a-note.md).
A restore that removes the newer objects, with no node to remember the lift, undoes the lift like all else since the snapshot.
