# WRI-19: rows older than the retention went early if nodes started while the bucket's clock was behind

Status: fixed

**Found by** whom was not recorded.

**How it showed.** The bucket's clock was 35 days behind, the node was restarted, and a line 33 days old was acknowledged. 75 minutes after the clock was put right, the line was gone.
The same happened when no node had run for those 35 days.

**Cause.** A node that starts has only two clocks, and dated arrivals by the bucket's. So late rows were kept for less than the retention, by as much as that clock was behind.

**Fix.** The checkpoint notes which dates were given while the bucket's clock was over a minute behind the leader's, and by how much (`lag` in internal/store/catalog).
When the bucket's clock jumps toward the leader's, or the two agree, those dates move on by as much, but never past the present. So neither clock alone shortens a row's life, and no block is dated ahead, which would hold up merges and expiry.

**Tests.** lab/sim: TestLateRowsAreKeptByANodeThatStartsWhileTheBucketsClockIsBehind and TestLateRowsAreKeptHoweverTheBucketsClockCatchesUp. Both fail without the fix.
internal/store/catalog: TestWhicheverClockWasWrongABlockIsDatedNeitherEarlyNorAhead.

**What broke the first form of the fix.** It moved the dates whenever the leader's lead shrank. Leaders whose clocks were fast by different amounts, by turns, kept blocks young for ever.
A leader with a slow clock made it forget the lag without moving any date, so the rows went early after all.
TestLeadersWhoseClocksAreFastByTurnsDoNotKeepABlockYoung and TestALeaderWhoseClockIsSlowDoesNotForgetThatTheBucketsWasBehind failed until the lag also noted the bucket's last reading.

The second form missed a jump of the bucket's clock under a later leader whose own was fast, unless that leader had flushed. Rows went early by as much as it was fast, in 30 of 400 random runs of clocks and leaders.
The lag now takes in the lead of every leader, from its second checkpoint on. TestDatesMoveOnThoughTheBucketsClockCatchesUpUnderAFastLeader failed without that.

The third form forgot the lag under a leader that was slower still than the bucket, while a jump of the bucket's clock or a time without nodes was in doubt. Rows are then dated by that leader's clock, which passed for agreement.
They went up to 45 minutes early in 9 of 3,000 random runs of clocks, leaders and pauses, and in none once a leader that is behind the bucket no longer agrees with it.
TestALeaderWhoseClockIsSlowDoesNotForgetTheLagAfterATimeWithoutNodes failed without that.

With suspensions and other lengths of time without nodes, none of 1,200 further runs dated a row early while no leader was over a minute behind. With leaders that were, beside the slow bucket, 48 of 2,500 did. That is BUC-15.

**Cost.** The checkpoint has version 5 while it has a lag, and earlier builds cannot read that. If the leader's clock was the wrong one, the blocks that it took in are kept longer, by no more than the time for which it led.

**Limit.** If both clocks are behind when the rows arrive, and were since the nodes started, nothing shows it (BUC-15). Nor does anything if the bucket's clock catches up while no node leads, and the next leader's is fast.

**Not taken.** Dating by the later clock would have let one leader with a fast clock keep its blocks for as long as it was ahead.
