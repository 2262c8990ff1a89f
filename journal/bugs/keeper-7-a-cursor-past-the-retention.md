# keeper-7: a live tail whose cursor is older than the retention skips lines in silence

Status: fixed

**Found by** a model that tested real nodes with short retentions.

**How it showed.** A tail resumed after the lines that followed its cursor had expired. It sent the newer lines and no error, where P167 promises 400.

**Cause.** A cursor was tested only for restores.

**Fix.** A cursor that is behind the blocks gets 400 if it is older than the tenant's retention of logs. One that is catching up keeps its first time, so it also counts as young if it has passed a block that is.

**Test.** `TestALiveTailDoesNotSkipExpiredLinesInSilence` in lab/sim.

**Cost.** Such a cursor is refused even if no line of its query had come, since nothing remembers what has expired. [copies-5](copies-5-a-cursor-after-a-raised-retention.md) adds the retentions of the past.
