# backups-2: one run with a wrong clock dropped all earlier backups, and misdated all later ones

Status: fixed

**Found by** a model that tested backups.

**How it showed.** A run of `pail backup --keep-for 7d` whose clock was a year ahead dropped every other backup. Later runs dated theirs a millisecond after it, so for a year `--at` would have found none, and none would have been dropped.

**Cause.** Ages went by the clock of the machine that ran the command, and times were kept in order by moving each new one ahead.

**Fix.** Backups age by `Checkpoint.Passed`, as rows do. A backup is dated no earlier than its checkpoint, and the earlier ones are moved back to its time if they claim a later one.

**Test.** internal/backup: `TestABackupByAClockFarAheadDropsNoOtherAndMisdatesNoLaterOne`.

**Cost.** While no node runs, `--keep-for` drops nothing more.
