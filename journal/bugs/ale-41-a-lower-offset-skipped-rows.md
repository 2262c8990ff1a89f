# ALE-41: lowering `query_offset` skipped that much time, and its alerts were lost

Status: fixed

**Found by** a tester of the rules, on real processes.

**How it showed.** A line was written under `query_offset: 60s`, and 25 s later the offset was set to 0. Nobody was paged, the rule stayed `ok`, and no evaluation was counted as missed.

**Cause.** A group's times go on across an edit, and each evaluation takes off the offset of its own text. So no text was asked about the rows between, and replays began afresh at the edit.

**Fix.** The new replay begins earlier by the difference, and by the rule's `for`, and its first round makes the skipped evaluations at once (`rules/skipped.go`). It uses the new text, as if the offset had been lowered a little after the rest of the edit.
Recording rules are made again across the change. A second edit that keeps the expression hands on what is left to make.
If the evaluations cannot be made, they are counted as missed and the rule shows as failing for an hour. That is so for the kinds of rule that are not replayed (RUL-9), and if a rule's source was changed, or its offset raised, in the same minutes.

**Tests.** `TestLoweringTheOffsetLosesNoAlertAndRepeatsNone`, `TestAnOffsetThatIsChangedTwiceLosesNoAlert`, `TestSkippedEvaluationsThatCannotBeMadeAreShown` and `TestLoweringTheOffsetChangesNoAlertOfRandomRules`. All failed before.

**A first try** took the earlier offset from the text that was in force at the last evaluation. A real node still lost the alert in one tenant of two, since it had made that evaluation before it heard of the edit.
The state now says which text it was (`TestAnOffsetThatIsLoweredJustBeforeAnEvaluationLosesNoAlert`, which failed with that try).

**Cost.** Two optional fields in a state, about 25 bytes there for each rule that is not replayed, and one replay for each 10 minutes that were skipped. Its alerts are late ones, so ALE-26 holds for them, and a rule that is removed before that replay does not make it.
Recorded series keep their gap. If the difference is no multiple of the interval, a replay makes the group's recorded series at the new times, and may see a brief peak that lay between the old ones.

**Weighed, and not built.** Extra evaluations with the old text would fill the recorded series too. But a state has one time, which orders it and runs the timers of `for`, and they have none to take.
