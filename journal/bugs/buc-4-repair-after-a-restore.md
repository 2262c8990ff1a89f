# BUC-4: after a restore under running nodes, repair threw away commits that the snapshot held

Status: partly fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** Of a line in a block and a line in a segment, only the first was left after the restore and a repair.

**Cause.** A running node's newer checkpoint became the base, and said that the restored commits were in blocks which the bucket no longer had.

**Fix.** If any live block of the base is missing, a lane counts as compacted only as far as both the base and the slots say. Rows that are taken twice count once.
With that alone the test still failed now and then: a sweep that had begun before the restore deleted the restored segments. The sweeper now reads the checkpoint again before each deletion.

**Test.** lab/sim: TestRepairKeepsTheCommitsOfARestoredBucket.

**Cost.** One conditional GET for each batch of deletions, and some rows that are flushed again.

**What is left.** A restore that is not made in one moment must put `catalog/current` back first, or stop the nodes. Until then the sweeper rightly takes old objects for garbage.

**Test of what is left.** `TestBugARestoreUnderRunningNodesMayBringTheCheckpointLast` is marked. A restored object looks just like a late copy of its put, which must be swept. A deletion that is on its way during a restore also still lands.

**Why no fix is possible.** In one history a paused node's put of a replaced block lands late, and in the other a restore puts the same bytes under that key. P162 has the first swept, and until the checkpoint comes back nothing tells the second from it. Nor can a deletion be called back once it is sent. `TestRestoresAndRepairsLoseOnlyWhatTheySay` lets those land. If one was on its way, it excuses a lost row even of an exact snapshot, but only if the repair names such a loss or says that it cannot name them all.
