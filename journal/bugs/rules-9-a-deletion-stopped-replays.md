# rules-9: any deletion stopped late rows from firing their tenant's alerts

Status: fixed

**Found by** a model that tested rules and alerts.

**How it showed.** One log line of yesterday was deleted, and samples that came 40 s late then fired nothing.

**Cause.** Every deletion was taken for a repair, which gives up all earlier replays.

**Fix.** A deletion gives a gap only to the rules that may read what it selects, and only for its times (`deletions.go`). In PromQL the gap also spares alerts whose labels show that they are about other series.

**Test.** `TestALateRowOutlastsADeletionOfOtherRows`.

**Cost.** Up to eight gaps for each rule in the state, for 20 hours. They hold ids, and none of a deletion's values.
