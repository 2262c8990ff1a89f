# BUC-15: rows older than the retention go early if both clocks were behind when they came

Status: limit

**Found by** whom was not recorded.

**How it shows.** The bucket's clock and the leader's are behind by the same amount, as the single clock of a `file://` store may be, and were when the nodes started.
Once they are put right, rows whose timestamps are past the retention are kept for less than the retention from their arrival, by as much as the clocks were behind. Other rows are not affected.
By the code, the same follows if the bucket's clock alone was behind, is put right while no node leads, and the next leader's clock is fast.
It also follows if a later leader's clock is behind by just as much as the bucket's, since the two then agree.

**The variants with a suspension are fixed.** Rows that came just after a suspension, while the bucket was far behind, went early by its length when a later leader was slower still.
Their dates were ahead of both clocks and could not move, yet the lag was spent. Such dates now keep theirs (TestALeaderWhoseClockIsSlowDoesNotForgetTheLagOfASuspension, which failed without that).
Of 3,000 random runs of clocks, leaders and pauses, 26 dated a row early before and 11 after. Ten of those had a leader that was behind by just as much as the bucket.
It costs a checkpoint of version 5, and a pass over the blocks for each one, for as long as such dates are ahead.

A row still went early if the suspension came under a slow leader, while the bucket was further behind. The lag was spent in full on dates that a present which was itself behind had held back.
It was also forgotten when a slow leader agreed with the steady clock alone, or was behind the bucket. Now a lag ends only when the leader's clock, the bucket's and the steady one all agree, and until then shrinks only by what the dates have really moved.
TestABlockIsNotDatedEarlyThoughASlowLeaderIsSuspendedWhileTheBucketIsFurtherBehind, which was marked, failed without that. So did 10 of the 2,000 runs of TestABlockThatALeaderWithARightClockTookInIsNotDatedEarlyWhateverFollows.
Of 9,000 other runs, with fast leaders too, 36 dated a row early before and 2 after, by up to 20 minutes. None was dated ahead of the present, and the mean date was a minute later.
By the code, a bucket's clock that keeps jumping back and forth under a slow leader can now keep such rows for longer.

**Why the clocks cannot tell.** Every clock reads just as if it had been right, and the machines had then been stopped or suspended for that long. Rows must expire after such a pause (TestExpiredRowsGoThoughNodesRunOnlyNowAndThen).

**A try that failed.** The leader moved all dates on whenever both clocks jumped ahead of its monotonic one. The test below then passed. But ten seconds of both clocks a year ahead kept every block for a year longer,
and so did a machine that was suspended for a year (TestAJumpOfAllClocksMovesNoDate). To wait until the jump is believed would spare only the first.

**Fix.** The rows can tell. A block whose newest row is within a day of its date bears that date out, and ages through a jump of all clocks as before. Any other block's date moves on with a jump, once that is believed.
So it ages only while a leader runs. A node that believes the jump before the leader does finds the same date from the checkpoint's stored clock, so no format changed.

**Tests.** internal/store/catalog: TestABlockIsNotDatedEarlyThoughBothClocksWereBehind, which was marked, now with four sizes of error and three ways to put it right. TestAShortJumpOfAllClocksKeepsNoLateBlockForLonger.

**Cost.** Rows that came over a day late are kept for longer, by the time in which no node ran. TestLateRowsAreKeptHoweverTheBucketsClockCatchesUp had them gone after a month without nodes, which looks just like this bug. It now has them go by the time that leaders have run.

**Limit.** Rows whose timestamps agree with the wrong clocks, to within a day, look like any timely rows, and go by those timestamps. So do rows that are merged into a block with such a one as its newest.

**What is left.** Clocks that are put right by over a day are a far jump, and nothing expires for it until an operator accepts it ([WRI-4](wri-4-wrong-clock-deletes-rows.md)). `TestABlockDoesNotAgeWhenClocksThatWereFarBehindArePutRight` took the place of the marked test.
Once it is accepted, such rows go by their timestamps.

**Why no fix is possible.** In one history timely rows arrive and the machine then sleeps for a year. In the other the clocks are a year behind, rows of a year ago arrive, and the clocks are put right. Every clock, row and object reads the same.
