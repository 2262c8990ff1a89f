# K29: two episodes can be sent as one, and a moved rule's alerts started anew

Status: limit

**Why it is a limit.** Episodes that could not be sent may be joined. The alert does page.

**Found by** a review of what the manual and the journal admit.

**How it showed.** Two short episodes fell in a time when Alertmanager was out of reach, and it got one. An alert that moved to a group with an interval over 5 minutes ended.

**Cause.** Alertmanager knows an alert by its labels, so episodes must take turns.

**Fix.** A slow group now [takes alerts over at once](rules-15-an-edit-waited-for-a-slow-group.md).

**What is left.** An episode that has waited a minute is still joined with the one before. Without that bound, a flapping alert's present state would wait behind all of its past.

**Attempt.** Without the bound, the marked test passed. But after an hour without Alertmanager, an alert that had flapped 30 times fired for 30 minutes with no cause, against 6 now.

**Test.** `TestASlowOrPausedGroupRepeatsAnAlertThatMovesIntoIt`, and `TestBugEpisodesThatWaitedForAlertmanagerAreSentApart` for the rest.

**Cost.** None.
