# ALE-21: an ended alert paged nobody if only a dead Alertmanager had had it for long, and its node was replaced

Status: open

**How it showed.** As ALE-18, but the node was killed after the alert's end, before it had noted that the first Alertmanager was gone. The second had had the alert for a few seconds, and its successor sent only the end.

**Cause.** ALE-18's fix left ended alerts out, since a state did not say which Alertmanager had had one. And a failure of the first was passed on to the second only at that one's next turn.

**Way out.** To have a state say which Alertmanagers a young alert rests on.

**Test.** internal/rules: TestBugASuccessorKnowsThatAnEndedAlertRestsOnALateAlertmanager.

**Meanwhile.** Restart one Alertmanager at a time.
