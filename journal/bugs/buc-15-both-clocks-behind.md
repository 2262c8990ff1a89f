# BUC-15: rows older than the retention go early if both clocks were behind when they came

Status: open

**How it shows.** The bucket's clock and the leader's are behind by the same amount, as the single clock of a `file://` store may be, and were when the nodes started.
Once they are put right, rows whose timestamps are past the retention are kept for less than the retention from their arrival, by as much as the clocks were behind. Other rows are not affected.
By the code, the same follows if the bucket's clock alone was behind, is put right while no node leads, and the next leader's clock is fast.
It also follows if a later leader's clock is behind by just as much as the bucket's, since the two then agree.
And rows that came just after a suspension, while the bucket was far behind, went early by its length when a later leader was slower still.

**Why no fix is possible.** Every clock reads just as if it had been right, and the machines had then been stopped or suspended for that long. Rows must expire after such a pause (TestExpiredRowsGoThoughNodesRunOnlyNowAndThen).

**A try that failed.** The leader moved all dates on whenever both clocks jumped ahead of its monotonic one. The test below then passed. But ten seconds of both clocks a year ahead kept every block for a year longer,
and so did a machine that was suspended for a year (TestAJumpOfAllClocksMovesNoDate). To wait until the jump is believed would spare only the first.

**Test.** internal/store/catalog: TestBugABlockIsNotDatedEarlyThoughBothClocksWereBehind.

**Meanwhile.** Set the clocks before a backfill, or lengthen the retention to cover its timestamps.
