# RUL-9: a line that was acknowledged a few seconds late never tripped its alert

Status: fixed

**How it showed.** A line stamped 2 s before an evaluation, and acknowledged 2 s after it, raised nothing.

**Cause.** Each time was evaluated as soon as it was due.

**Fix.** A group with LogQL is evaluated 15 s after its time, or half its interval if that is less. The times themselves do not
change. A sender that lags by more still needs `query_offset`, or a range longer than the interval, as docs/rules.md says.

**Tests.** `TestALineThatIsAcknowledgedSecondsLateTripsItsAlert`.

**Cost.** Alerts of such groups come up to 15 s later.
