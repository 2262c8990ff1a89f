# BUC-15: rows older than the retention go early if both clocks were behind when they came

Status: partly fixed

**How it shows.** The bucket's clock and the leader's are behind by the same amount, as the single clock of a `file://` store may be, and were when the nodes started.
Once they are put right, rows whose timestamps are past the retention are kept for less than the retention from their arrival, by as much as the clocks were behind. Other rows are not affected.
By the code, the same follows if the bucket's clock alone was behind, is put right while no node leads, and the next leader's clock is fast.
It also follows if a later leader's clock is behind by just as much as the bucket's, since the two then agree.
And a row goes early by the length of a suspension if that comes under a slow leader, while the bucket is further behind and a time without nodes is in doubt.

**One variant is fixed.** Rows that came just after a suspension, while the bucket was far behind, went early by its length when a later leader was slower still.
Their dates were ahead of both clocks and could not move, yet the lag was spent. Such dates now keep theirs (TestALeaderWhoseClockIsSlowDoesNotForgetTheLagOfASuspension, which failed without that).
Of 3,000 random runs of clocks, leaders and pauses, 26 dated a row early before and 11 after. Ten of those had a leader that was behind by just as much as the bucket.
It costs a checkpoint of version 5, and a pass over the blocks for each one, for as long as such dates are ahead.

**Why no fix is complete.** Every clock reads just as if it had been right, and the machines had then been stopped or suspended for that long. Rows must expire after such a pause (TestExpiredRowsGoThoughNodesRunOnlyNowAndThen).

**A try that failed.** The leader moved all dates on whenever both clocks jumped ahead of its monotonic one. The test below then passed. But ten seconds of both clocks a year ahead kept every block for a year longer,
and so did a machine that was suspended for a year (TestAJumpOfAllClocksMovesNoDate). To wait until the jump is believed would spare only the first.

**Tests.** internal/store/catalog: TestBugABlockIsNotDatedEarlyThoughBothClocksWereBehind and TestBugABlockIsNotDatedEarlyThoughASlowLeaderIsSuspendedWhileTheBucketIsFurtherBehind.

**Meanwhile.** Set the clocks before a backfill, or lengthen the retention to cover its timestamps.
