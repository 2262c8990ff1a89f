# WRI-4, BUC-7: a wrong clock at the bucket deleted every row, or had a block rewritten without end

Status: limit

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** With the bucket's clock a year ahead for ten seconds, today's rows were gone. After a retention was set by a fast clock, one block was put 160 times in ten idle minutes.

**Cause.** Expiry trusted the Last-Modified of one checkpoint. A change of retention that was dated ahead made every rewrite seem to precede it.

**Fix.** Expiry goes by `Checkpoint.Passed`: the earlier of the node's wall clock and a steady clock. The steady clock follows the bucket's, but over a jump ahead of more than a minute it goes on
by the monotonic clock, until the jump has lasted as long as it was large, or an hour. That covers `file://`, where bucket and node have one clock. While it is in doubt the checkpoint carries it, so that a restart does not
end the doubt. The date of a change of retention and the age of probes go by the steady clock too. A change that is dated ahead waits for its time.

**Tests.** lab/sim: TestABriefJumpOfTheBucketsClockDeletesNothing, TestABucketsClockThatStaysAheadDeletesNothing, TestARetentionThatWasSetByAFastClockRewritesABlockOnce.
internal/store/catalog/clock_test.go sets the node's wall clock, the bucket's and both apart from the monotonic one. TestExpiredRowsGoThoughNodesRunOnlyNowAndThen has nodes run for 20 minutes at a time. No real machine's date was set.

**Cost.** After a time in which no node ran, expiry lags by that time, for up to an hour. A node whose clock is behind expires late. A checkpoint has format version 4 while it carries the clock, which is while in doubt or while its
writer's clock is over a minute ahead of the bucket's. Older builds cannot read those. All other checkpoints keep version 3.

**A far jump.** At first any jump was believed after an hour, so clocks that were all a year ahead for that long deleted every row. Now one of over a day is believed only after `pail retention --accept-clock`, and PailClockJumped fires meanwhile.
The command raises a count in the checkpoint, and a node that sees it rise forgets its doubt. A stored time would not do: if the clocks went back, it would cover the next jump too.
The steady clock goes on meanwhile, since a row that is too old by it is so in either history. Merges go by the clock that dates their blocks, so that a doubt of months does not leave them undone.
`TestClocksThatAreAllFarAheadExpireNothingUntilTheyAreAccepted` took the place of the marked test.
A rebuilt checkpoint takes the doubt over from the witness. At first it did not, so a repair accepted the jump: `TestARepairAcceptsNoJumpOfTheClocks`.

**What is left.** Clocks that are all ahead by up to a day, for over an hour, expire rows early by as much. A store that was off for over a day keeps its expired rows until the command is given. A repair knows of no jump that came after the last checkpoint or witness that is left.

**Why no fix is possible.** In one history the machines are off for a year, and in the other all their clocks are set a year ahead while they restart. Every clock and object reads the same afterwards. Only an operator knows which it was.
