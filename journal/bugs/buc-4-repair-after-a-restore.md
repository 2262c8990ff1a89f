# BUC-4: after a restore under running nodes, repair threw away commits that the snapshot held

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** Of a line in a block and a line in a segment, only the first was left after the restore and a repair.

**Cause.** A running node's newer checkpoint became the base, and said that the restored commits were in blocks which the bucket no longer had.

**Fix.** If any live block of the base is missing, a lane counts as compacted only as far as both the base and the slots say. Rows that are taken twice count once.
With that alone the test still failed now and then: a sweep that had begun before the restore deleted the restored segments. The sweeper now reads the checkpoint again before each deletion.

**Test.** lab/sim: TestASalvageKeepsTheCommitsOfARestoredBucket.

**Cost.** One conditional GET for each batch of deletions, and some rows that are flushed again.

**What that left.** A restore by hand that is not made in one moment had to put `catalog/current` back first. Until then the sweeper rightly took old objects for garbage: a restored block looks just like a late copy of its put, which P162 has swept.

**Second fix.** [`pail restore`](../backup.md) refuses a prefix that holds a store, and writes to one that no sweeper has. lab/sim: `TestNoRunningNodeTouchesWhatARestoreCopies`. Putting objects back by hand is no longer a way to restore.
