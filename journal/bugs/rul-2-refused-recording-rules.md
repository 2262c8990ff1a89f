# RUL-2, DOC-5: queries that were refused for over 30 s lost or falsely ended alerts on recorded series

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A recording rule kept a gap, and the alert on it made up its evaluations over that gap. docs/rules.md promised
otherwise.

**Cause.** Only alerting rules owed their refused evaluations.

**Fix.** Every rule owes them. A pass makes them for all rules in the order of time (`owed.go`), and a rule waits for its sources.
It does so between a group's evaluations too: such a state is stored a millisecond after the one before it. The random test found
one more fault on the way. After a commit that landed but seemed to fail, a node adopted its own alerts and showed them too early.
It now restores the state first.

**Tests.** `TestARefusedQueryLosesNoAlertOnARecordedSeries`, `TestARefusedQueryResolvesNoAlertOnARecordedSeries`,
`TestARefusedRecordingRuleLeavesNoGap`, and the random test.

**Cost.** A rule that owes evaluations writes nothing to `ALERTS` until it makes them, and tries again every 4 s. States have new
optional fields.
