# ALE-28: a successor left a recorded series alive, and an alert on it paged falsely

Status: fixed

**Found by** a tester of the core promises, on real processes.

**How it showed.** A rule recorded `up == 0`. A sample with `up` 1 was a second late for that evaluation, and the node was restarted.
The series got no staleness marker and stayed for 5 minutes, so an alert with `for: 1m` paged.

**Cause.** No state lists a rule's series. A successor found them by making the last evaluation again, and late rows change that answer.
It also missed those from before an evaluation that had failed, and those of a pass that had committed samples but no state.

**Fix.** After a takeover or a failed commit, each recording rule also reads what is stored under its name and labels (`rules/strays.go`).
A series is its own if its samples have only the rule's times, and no other rule with that name gives it for the time of the last.
It is marked stale at the first evaluation after that sample which does not give it.

**Tests.** `TestASuccessorEndsASeriesThatALateSampleTookFromTheLastEvaluation`, `TestASeriesThatWasCommittedWithoutAStateIsEnded` and
`TestASuccessorEndsASeriesFromBeforeAFailedEvaluation` failed before. `TestASuccessorEndsNoSeriesOfAnotherWriter` guards against too many markers.

**Cost.** One more query for each recording rule when it is loaded or taken over, or a commit has failed, and up to 16 more if other rules share its name.
A rule waits for up to 5 minutes if that query is refused. A client's series that cannot be told from the rule's is marked stale once.

**Tried.** Giving each group the writers of all metrics kept a tenant's old texts in memory. A group now knows only those that share a name with one of its rules.
