# rules-15, rules-19, rules-20: an edit waited for a slow or paused group's next evaluation

Status: fixed

**Found by** a model that tested rules and alerts.

**How it showed.** A rule that was removed from a daily group went on firing. One that had moved out of it paged again at a restart. An alert that moved into a paused group was repeated by nobody.

**Cause.** Ending, handing over and inheriting were parts of an evaluation.

**Fix.** A slow group gets a row time 15 s after a removal, at which only removed rules do anything (`seams.go`). A group whose next evaluation is further off than that takes over alerts at once (`inheritEarly`). So an alert also outlasts a move to a group whose interval is over 5 minutes.
The end is in the schedule, so that it falls on the same row whether a node ran or not. It is not sooner, because a tool may remove a rule with one request and add it elsewhere with the next.

**Test.** `TestARuleThatIsRemovedFromASlowGroupEndsAtOnce`, `TestARestartRevivesNoAlertThatHasLeftASlowGroup` and `TestASlowOrPausedGroupRepeatsAnAlertThatMovesIntoIt`.

**Cost.** Up to three more puts for a move. A rule that is loaded elsewhere over 5 s after it was removed starts anew.
