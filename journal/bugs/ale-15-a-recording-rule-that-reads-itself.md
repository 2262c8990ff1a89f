# ALE-15: an alert on a recording rule that reads itself paged falsely

Status: fixed

**Found by** whom was not recorded.

**How it showed.** A rule recorded `(sum(a) or vector(0)) + 1` as `a`. With no late row, a replay fired an alert on a value that `a` never had at that time.

**Cause.** A rule is not its own source, so its series counted as a client's. Made again, it read its own stored sample of the same time, which the evaluation had not.

**Fix.** Such a rule is not made again, as other cycles are not. Alerts on it count in `pail_rules_not_replayed`.

**Tests.** `TestAReplayDoesNotFeedARecordingRuleItsOwnResult`, which failed before.

**Cost.** Those alerts miss late rows (RUL-9).
