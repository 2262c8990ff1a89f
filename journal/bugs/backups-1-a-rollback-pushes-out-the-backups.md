# backups-1: a bucket that was rolled back pushed out the backups of what it had lost

Status: fixed

**Found by** a model that tested backups.

**How it showed.** A store with 30 lines was backed up, and its bucket was put back to a snapshot with 10. The loop's next `pail backup --keep-last 1` exited with 0, and deleted the only copy of the other 20.

**Cause.** A bucket that is rolled back whole looks sound, and keeps its id, which was all that a backup compared.

**Fix.** A backup first checks that the store's checkpoint follows from the one of the last backup, as a node does with the checkpoints that it has seen.

**Test.** internal/backup: `TestAStoreThatWasRolledBackDropsNoBackupOfWhatItHasLost`.

**Cost.** One more read of the checkpoint. Like a node, it does not notice a rollback that undoes no checkpoint, or one that a rebuilt catalog has covered.
