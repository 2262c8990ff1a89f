# rules-9: any deletion stopped late rows from firing their tenant's alerts

Status: partly fixed

**Found by** a model that tested rules and alerts.

**How it showed.** One log line of yesterday was deleted, and samples that came 40 s late then fired nothing.

**Cause.** Every deletion was taken for a repair, which gives up all earlier replays.

**Fix.** A deletion gives a gap only to the rules that may read what it selects, and only for its times (`deletions.go`). In PromQL the gap also spares alerts whose labels show that they are about other series.

**Test.** `TestALateRowOutlastsADeletionOfOtherRows`.

**Cost.** Up to eight gaps for each rule in the state, for 20 hours. They hold ids, and none of a deletion's values.

**Aggregates.** Their labels do not show which series they are about. So a gap is replayed once after the deletion, 10 minutes of it at each evaluation (`surveys.go`). Where that finds nothing, a later find needs late rows, and pages with `pail_doubt` (`TestADeletionDropsNoLateAlertOfAnAggregate`).

**What is left.** If late rows come before that replay, their alert is dropped and counted, and so are the rule's later finds for earlier times of the gap (`TestBugALateRowJustBeforeADeletionFiresAnAggregate`). The replay is made again when the rule is moved, renamed, split or joined.

**Attempt.** Such a find was sent with `pail_doubt`. The marked test passed, but `TestADeletionFiresNoAlertForATimeThatHasPassed` and `TestAnEditAfterADeletionPagesForNothing` failed: a deletion alone then pages for the past.

**Why no fix is possible.** Take `avg(heat) > 5`. In one history a series is at 4, and another at 9 comes late. In the other the first is at 0, and the second is on time. The first series is then deleted, and its blocks are rewritten before the next replay, which may be hours away. The rows and the group's record are the same, and only the first history must page. Until the blocks are rewritten, the times of commits could tell. That was not tried.
