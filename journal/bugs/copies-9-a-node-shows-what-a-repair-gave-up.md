# copies-9: a node goes on showing a sample that a repair has given up

Status: limit

**Found by** `TestRestoresAndRepairsLoseOnlyWhatTheySay`, with the seeds 9386, 9532 and 9767, in some of their runs.

**How it showed.** A sample was acknowledged, undone by a restore, and named as a loss. With 9386 and 9767, one node then showed it and the other did not. With 9532 no node did, until after a later restore. It was never a deleted row, and counted once.

**Cause.** The cache of recent metrics is trusted to have just what the blocks have. It kept the samples of a block that a repair had dropped.
And a replica that has read a commit does not read the record that a repair puts in its place. So the one that flushed could have other rows than the one that cached.

**Fix.** A loss now takes the retention's version past the epoch, and skips a number. Replicas of metrics start again from the blocks when they see that, and again after each flush of the commits up to then.
One that starts between the repair and that flush can tell by the version too.

**Test.** `TestNoNodeShowsTheSamplesOfABlockThatARepairHasDropped` and `TestAllNodesAgreeOnASampleThatARepairHasGivenUpOnceItsCommitIsFlushed`. `TestBugASampleThatARepairHasGivenUpShowsOnAllNodesOrOnNone` is marked.

**Cost.** After a repair that gives rows up, every replica of metrics loads its cache about twice.

**What is left.** Until the next flush, a node that still holds a row which was given up shows it, and others do not.

**Attempt.** At a loss, replicas also forgot their tails, and read them from the bucket again. The marked test passed. But an acknowledged sample that its holder would have saved by its flush was then lost for good, so that was undone.
