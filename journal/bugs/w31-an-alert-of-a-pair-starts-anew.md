# W31: an alert with a replica label starts anew at the upgrade from b2bf69e

Status: limit

**Found by** a review of what the manual and the journal admit.

**How it showed.** An alert had fired for one server of a pair. After the upgrade it was resolved, and was pending for all of its `for` again.

**Cause.** Answers no longer have the replica label, so it is another alert.

**Fix.** The alert without that label gets its timer, and so fires at once.

**What is left.** It pages again.

**Why no fix is possible.** Alertmanager knows an alert by its labels. To keep the old ones would break the promise that a pair counts once, and to drop them makes a new alert.

**Test.** `TestAnAlertOfAPairKeepsItsTimerAcrossTheUpgrade`, and `TestBugAnAlertOfAPairOutlastsTheUpgrade` for the rest.

**Cost.** None.
