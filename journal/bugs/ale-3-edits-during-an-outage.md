# ALE-3: a rule that was edited during an outage lost the alerts of that outage

Status: fixed

**Found by** whom was not recorded.

**How it showed.** An alert's cause came and went while no node ran, or while the rule's queries were refused. Before the group had caught up, the rule got
another expression or other labels, was moved, or was deleted. The alert was never sent, and mostly no metric moved. A new expression was also asked of the past.

**Cause.** A shelf had only the latest text of each file.

**Fix.** A shelf keeps the earlier texts of the groups that an edit changes, and each evaluation, owed or due, goes by the text of its time (`rules/past.go`).
The removal of a rule is now an evaluation like any other: it comes after those that the rule owes, readers of its series wait for it, and a
successor finds the series that it must mark stale. What cannot be made with its own text is counted as missed: when the text is no longer kept, when its query
fails for 5 minutes while its replacement works or for an hour in any case, and after 30 s of work by a deleted group.

**Tests.** `TestAnEditDuringAnOutageLosesNoAlert`, `TestEachEvaluationIsMadeWithTheTextOfItsTime`, and `TestFaultsChangeNothingThoughRulesAreEditedMeanwhile`, which edits
random files during random faults, and compares every sample and alert with a run that had the edits alone. All three fail if the earlier texts are not used.
For the limits: `TestEvaluationsWhoseTextIsNotKeptAreCountedAsMissed`, `TestAnEarlierTextThatNeverWorksIsGivenUp`,
`TestADeletedGroupThatIsSlowStopsAndCountsWhatItLeftOut`, `TestEarlierTextsTakeNoRoomFromThePresent`. They replace a test which required that what a removed rule owed was at once counted as missed.

**Cost.** Shelves are version 3, and up to 8 MiB larger. Versions 1 and 2 are still read, but an older node cannot read rules that a newer one has changed, so finish an upgrade before editing.
A result in a state has one more optional field. An edit that mends a rule whose query is always refused takes 5 minutes to show, and a removed rule that owes evaluations keeps its alerts for up to an hour.

**Across an upgrade.** Real builds of 6aee70d and c82c954 each wrote a store with firing alerts and were killed. The new build sent the alerts of the outage, and after an edit, a deletion and another kill it
ended the old alerts under their old start times. It fired none twice or falsely in the next 6 minutes.
