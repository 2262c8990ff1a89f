# RUL-9: a line that was acknowledged a few seconds late never tripped its alert

Status: partly fixed

**How it showed.** A line stamped 2 s before an evaluation, and acknowledged 2 s after it, raised nothing.

**Cause.** Each time was evaluated as soon as it was due.

**Fix.** A group with LogQL is evaluated 15 s after its time, or half its interval if that is less. The times themselves do not
change.

**Tests.** `TestALineThatIsAcknowledgedSecondsLateTripsItsAlert`.

**Cost.** Alerts of such groups come up to 15 s later.

**Lines that are later than that.** A client's retry after a crash can take longer than 15 s, and its alert was still lost without a sign.
So an alerting rule without `for` now makes its evaluations of the last 2 minutes again, with one range query, at most every 10 s. An alert
that this gives, and no evaluation as late has given, fires for one evaluation and is shown to Alertmanager for as long as it would have fired.
A first try made each evaluation once more, 2 minutes later. It worked, but an alert 20 s late then came 2 minutes late.
Tests: `TestALineThatIsUpToTwoMinutesLateTripsItsAlertOnce`, `TestALateLinesAlertComesSoonAndIsShownForItsWholeWindow`,
`TestANewExpressionIsNotAskedOfThePast`, `TestRechecksDoNotMakeASlowGroupLate`. It costs such a rule that second query, and its state an optional field.

**What the looking back broke.** Its alerts counted against the group's 4 MiB with the present ones, and their labels were never cut. After a burst of long lines,
late or not, the rule failed for 2 minutes and lost the alerts of that time. Now an alert is known by its whole and its cut labels, late ones are cut if they
are large, and those without room wait for a later evaluation. Tests: `TestRechecksOfLongLinesLoseNoAlertAndRepeatNone`, `TestLateAlertsWithoutRoomDoNotFailThePresent`.
With no late line, 17 expressions under 340 seeds of edits, outages and rivals fired the same alerts with and without looking back.

**Still open.** A line that is later than about 2 minutes is missed, and so is one over 15 s late by a recording rule, by a rule with `for`, and in the
other cases that docs/rules.md lists. Recorded samples cannot be replaced, and a `for` would have to be played again from its start. Any bound on
the looking back leaves later lines out. `TestBugALineThatIsMinutesLateTripsItsAlert` shows it. Meanwhile, set `query_offset` to the senders' lag.
