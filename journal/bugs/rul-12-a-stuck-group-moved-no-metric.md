# RUL-12: a group that was stuck moved no metric

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** No metric changed in an hour of failed commits.

**Cause.** They were counted only after a commit.

**Fix.** `pail_rules_overdue_seconds` is set every few seconds, and PailRulesLate uses it.

**Tests.** `TestAGroupThatIsStuckMovesAMetric`.

**Cost.** One more series for each node.
