# RES-8: after a long fault an alert was dropped, and nothing counted it

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** An alert was never announced after 25 hours without Alertmanager. Owed evaluations were dropped after 6 hours
without a count.

**Cause.** Ends were given up by age alone, and only a whole group's evaluations were counted as missed.

**Fix.** An end is kept until some Alertmanager has had its alert. Owed evaluations that are left out are counted.

**Tests.** `TestAnAlertThatWasNeverSentOutlastsADay`, `TestOwedEvaluationsThatAreDroppedAreCounted`.

**Cost.** None.
