# BUC-15: rows older than the retention go early if both clocks were behind when they came

Status: open

**How it shows.** The bucket's clock and the leader's are behind by the same amount, as the single clock of a `file://` store may be, and were when the nodes started.
Once they are put right, rows whose timestamps are past the retention are kept for less than the retention from their arrival, by as much as the clocks were behind. Other rows are not affected.
By the code, the same follows if the bucket's clock alone was behind, is put right while no node leads, and the next leader's clock is fast.

**Why no fix is possible.** Every clock reads just as if it had been right, and the machines had then been stopped or suspended for that long. Rows must expire after such a pause (TestExpiredRowsGoThoughNodesRunOnlyNowAndThen).

**Test.** internal/store/catalog: TestBugABlockIsNotDatedEarlyThoughBothClocksWereBehind.

**Meanwhile.** Set the clocks before a backfill, or lengthen the retention to cover its timestamps.
