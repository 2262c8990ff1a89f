# ALE-25: a short alert paged nobody if Alertmanager restarted between two requests

Status: fixed

**Found by** whom was not recorded.

**How it showed.** Alertmanager took an alert, restarted within its `group_wait`, and was back before the next request. No request failed. It had an alert of 50 s for 2 s, and then got the end.

**Cause.** Only a failed request, or a takeover, made a node suspect a restart.

**Fix.** Before it sends the end of a young alert, a node asks Alertmanager when it started. If that was after it got the alert, the hold begins again (`rules/restart.go`).
If there is no answer it asks once more after the end, since Alertmanager may have come back in between. If a proxy hides the status, the log says so once, and the loss remains (ALE-20).

**Tests.** `TestAnAlertIsAnnouncedAgainIfAlertmanagerRestartsBetweenTwoRequests`, all of whose cases failed before, and `TestAnAlertmanagerThatRestartedBeforeAnAlertGetsItsEndOnTime`.
`TestSomeAlertmanagerHasTheWholeAlertWhateverRestarts` plays restarts of up to three Alertmanagers against kills. It keeps the seeds that showed a hole in this fix or in ALE-21's. No real Alertmanager was run.

**Cost.** One request for the status for the ends that are due together, and two if it is hidden. An end, and alerts that are due with it, can wait a second for it.
After a restart, a young alert ends up to 6 minutes late, and can page again. A restart is missed if Alertmanager's clock is behind by more than the time for which it had the alert.
