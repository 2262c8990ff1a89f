# backups-4: over a slow link, a backup copied no large block and blamed the bucket

Status: fixed

**Found by** a model that tested backups.

**How it showed.** To a destination that took 0.5 MB/s, the command ended with `the store does not answer`, though that had answered all along.

**Cause.** Sixteen blocks were put at once, in parts of up to 8 MiB. They shared the link until one had passed its time, which ends a command.

**Fix.** A copy keeps no more bytes in flight than it has moved in about the last 10 s, or than one part. A window that grows with each quick put was rejected, since small puts open it wide on any link.

**Test.** internal/backup: `TestABackupFillsItsLinkAndSendsNoMoreAtOnceThanThatCanTake`.

**Cost.** Each round takes a few round trips to reach its full speed.
