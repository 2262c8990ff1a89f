# rules-9: any deletion stopped late rows from firing their tenant's alerts

Status: partly fixed

**Found by** a model that tested rules and alerts.

**How it showed.** One log line of yesterday was deleted, and samples that came 40 s late then fired nothing.

**Cause.** Every deletion was taken for a repair, which gives up all earlier replays.

**Fix.** A deletion gives a gap only to the rules that may read what it selects, and only for its times (`deletions.go`). In PromQL the gap also spares alerts whose labels show that they are about other series.

**Test.** `TestALateRowOutlastsADeletionOfOtherRows`.

**Cost.** Up to eight gaps for each rule in the state, for 20 hours. They hold ids, and none of a deletion's values.

**Aggregates.** Their labels do not show which series they are about. So a gap is replayed once after the deletion, 10 minutes of it at each evaluation (`surveys.go`). Where that finds nothing, a later find needs late rows, and pages with `pail_doubt` (`TestADeletionDropsNoLateAlertOfAnAggregate`).

**What is left.** If late rows come before that replay, their alert is dropped and counted, and so are the rule's later finds for earlier times of the gap (`TestBugALateRowJustBeforeADeletionFiresAnAggregate`). A rule that has been moved, renamed, split or joined loses that replay.

No fix for that was tried. The time of a row's commit could tell, and so could the deleted rows until they are purged.
