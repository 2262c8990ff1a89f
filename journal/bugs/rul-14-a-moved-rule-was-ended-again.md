# RUL-14: a rule that moved to another group had its alert ended each minute

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** Ends came for 5 minutes while the new group sent the alert as firing.

**Cause.** Alertmanager knows an alert by its labels, and the old group repeated its end.

**Fix.** The end of a removed rule's alert is sent once.

**Tests.** `TestAnAlertThatMovedToAnotherGroupIsNotEndedAgainAndAgain`.

**Cost.** If that one end comes after the new group's alert, Alertmanager lacks the alert until its next repeat, within a minute.
