# W89: no command made a backup, and a sync tool's copy lost old rows

Status: fixed

**Found by** a model that tested backups.

**How it showed.** A live store was copied in the order of its keys, with 100 s between `blocks/` and the rest. After a repair the copy lacked 37 of 615 lines in one run, and 181 of 715 in another. All had been acknowledged before the copying began.

**Cause.** Compaction moves rows from segments to blocks, and from blocks to other blocks. A copy can miss both the old place and the new.

**Fix.** [`pail backup` and `pail restore`](../backup.md).

**Test.** internal/backup, and `TestBackupsAndRestoresLoseNothing` in lab/sim.

**Cost.** None for a store that is not backed up.
