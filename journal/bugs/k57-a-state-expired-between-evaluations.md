# K57: a group's state could expire between two evaluations

Status: fixed

**Found by** a review of what the manual and the journal admit.

**How it showed.** With an interval longer than the store's retention, a firing alert was no longer listed, though it was still sent.

**Cause.** Other nodes read a group's state from log lines, which go by the store's retention.

**Fix.** The group commits its state again after half of that.

**Test.** `TestAnAlertIsShownThoughItsIntervalIsLongerThanTheRetention`.

**Cost.** One more put in that time for such a group.
