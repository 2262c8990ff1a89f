# ALE-2: two nodes that owed evaluations of one group kept a series or an alert alive too long

Status: fixed

**Found by** a run of `TestFaultsChangeNeitherWhatIsSentNorWhatIsRecorded` with about 1,200 further seeds.

**How it showed.** In 2 of about 1,200 further seeds of `TestFaultsChangeNeitherWhatIsSentNorWhatIsRecorded`, both with a rival and with
damaged objects, a rule read a recorded series once after its end. An alert that depended on it fired for too long.

**Cause.** Two nodes can commit states for the same time, having made different parts of what a rule owes. The one that was behind
went on from where the other had got to, but with its own list of the series to mark stale. So a series that only the other had
recorded got no marker from it. Besides, such rivals start the same alerts in different commits. Their news then has different ids,
and an alert that had ended could be adopted as firing.

**Fix.** A node forgets a rule's series when another has changed what the rule owes, and finds them again as after a takeover.
An episode that a state has seen end is not adopted.

**Tests.** `TestASeriesThatOnlyARivalRecordedIsMarkedStale` and `TestARivalsNewsRevivesNoAlertThatHasEnded`. Both failed before.

**Cost.** One more query for such a rule.
