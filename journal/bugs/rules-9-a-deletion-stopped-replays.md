# rules-9: any deletion stopped late rows from firing their tenant's alerts

Status: fixed

**Found by** a model that tested rules and alerts.

**How it showed.** One log line of yesterday was deleted, and samples that came 40 s late then fired nothing.

**Cause.** Every deletion was taken for a repair, which gives up all earlier replays.

**Fix.** A deletion gives a gap only to the rules that may read what it selects, and only for its times (`deletions.go`). An alert that begins in a gap is sent with `pail_doubt`, and [never dropped](../saying-when-blind.md).

**Test.** `TestALateRowOutlastsADeletionOfOtherRows`, `TestALateRowJustBeforeADeletionFiresAnAggregate`, and seed 33249 of `TestBakeriesThatOnceDisagreedAgree`.

**Cost.** Up to eight gaps for each rule in the state, for 20 hours. They hold ids, and none of a deletion's values. A deletion can page, marked, for a time that has passed.

**What failed.** A first fix dropped the alerts in a gap, unless their labels or a replay just after the deletion cleared them. It lost 18 true pages in 250 random histories with a deletion and an aggregate.

**Why the doubt stays.** Take `avg(heat) > 5`. In one history a series is at 4, and another at 9 comes late. In the other the first is at 0, and the second is on time. The first series is then deleted, and its blocks are rewritten before the next replay, which may be hours away. The rows and the group's record are the same, and only the first history must page. Until the blocks are rewritten, the times of commits could tell. That was not tried.
