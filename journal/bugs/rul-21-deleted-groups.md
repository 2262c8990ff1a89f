# RUL-21: a deleted group's alerts were not resolved, or only at its next evaluation

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** No end was sent if the group's node was dead, or for up to a day if that was its interval.

**Cause.** Only the running runner knew of a deletion.

**Fix.** A deleted group stays on its shelf for a day, without rules and due within 10 s, so any node ends its alerts.

**Tests.** `TestAGroupDeletedWhileItsNodeIsDeadIsResolved`, `TestADeletedRuleOfADayStopsFiring`.

**Cost.** Format: shelves are of version 2. Version 1 is still read. An older node cannot read a tenant's rules once they have
been changed by a newer one, and goes on with those that it had.
