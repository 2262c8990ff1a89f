# ALE-46: a lower `query_offset` still lost an alert whose cause lay on both sides of the edit

Status: fixed

**Found by** a tester of the fixes, on real processes. The fix of ALE-41 had left it.

**How it showed.** An alert with `for: 40s` read a recorded series. Its cause lasted from 25 s before the offset was lowered to 30 s after, and another job's had ended in the skipped time. Nobody was paged, and the rule stayed `ok`.

**Cause.** The replay of the skipped time ends at the edit, so the next one must find this alert. That began in the skipped time, where the other job's series still looked alive, since its staleness marker is written at the edit.
The replay took it for a client's series and gave up. Only failures among the skipped evaluations themselves were shown.

**Fix.** In and near the skipped time, a replay passes over a series that has no sample since its start, if all the earlier ones have the times of its source's evaluations.
And if the first round cannot make the evaluations within a rule's `for` after the skipped ones, one is counted as missed and the rule shows as failing for an hour (`rules/skipped.go`).

**Test.** `TestACauseThatOutlastsTheSkippedTimeFiresOrIsShown`, both of whose cases failed before.

**Cost.** Such an alert is sent by the ordinary first round, 2 to 4 minutes after its time.
