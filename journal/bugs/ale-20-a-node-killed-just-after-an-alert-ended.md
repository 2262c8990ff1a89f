# ALE-20: an alert pages nobody if Alertmanager loses it, and its node dies just after its end

Status: limit

**What shows it.** When a short alert ends while the status is hidden, its time is [written off](../saying-when-blind.md) (`TestAShortAlertBehindAHiddenStatusIsWrittenOff`). A status that gives a wrong start cannot be told from a right one.

**What is left.** If Alertmanager restarts between two requests, and its status is hidden or does not show that, it has a short alert for less than its length (`TestBugAnUnseenRestartSwallowsNoAlert`). A young alert is [repeated every 10 s](ale-58-two-seeds-that-page-again.md), so one of 50 s is now shown for 40 s, where it was for 2 s. To hold every end twice was rejected. A proxy that hides the status hides the list of alerts too.

**Why no fix is possible.** Behind a proxy that passes only posts, every reply is the same with and without the restart. One history needs the alert again, and in the other that is a second page.

**What was done.** A receipt now goes into [the record](../rule-records.md) at once. If Alertmanager hides its status, a successor announces again, with `pail_doubt`, each end that lacks one (`TestASuccessorAnnouncesAnAlertThatAlertmanagerForgotUnseen`). The rest of this page is about the engine of b2bf69e.

**Found by** whom was not recorded.

**How it showed.** Alertmanager took an alert and went down within its `group_wait`. The alert ended before any request had failed. The node was killed before its next state, and its successor sent only the end.

**Cause.** An end is committed before it is sent, and what came of sending it was committed with the next evaluation. So the state was the same whether Alertmanager took the end or was gone.

**Fix.** A state now says that an end is in doubt until it is accepted. A successor announces such an alert again if its own request fails, or if Alertmanager's status shows that it has restarted since it got it (`rules/restart.go`).
And a request that fails is committed at once, where that changes what a successor would do.

**Tests.** `TestASuccessorAnnouncesAnEndedAlertThatAlertmanagerMayHaveForgotten`, `TestASuccessorFindsOutThatAlertmanagerHasRestarted`, `TestAStateSaysAtOnceThatARequestHasFailed`, which all failed before.
`TestASuccessorDoesNotAnnounceAnAlertWhoseEndWasAccepted` and `TestAnAlertmanagerThatStaysDownCostsOneStateMore` bound the cost. No real Alertmanager was run.

**Cost.** One more optional field, one more commit when Alertmanager goes with a young alert, and a request for its status at a takeover, which can delay that group's notifications by a second.
If the node dies within an interval of an accepted end, and Alertmanager then restarts or is down, the alert pages again.

**Why the rest stays.** The node can die before its request has failed, and Alertmanager be back when the successor calls. If a proxy also hides its status, the successor sees just what it would had the end been accepted.
Announcing the alert again in that case was tried, and paged twice with no fault of Alertmanager. `TestBugASuccessorAnnouncesAnAlertThatAlertmanagerForgotUnseen` shows it.

A restart between two requests needs the status too (ALE-25). Without it, every answer that a node gets is the same with and without the restart, so no order of commits and requests can tell them apart.
Holding every end a second time would cover both, but shows each short alert for twice its length, and so pages for those that `group_wait` should swallow. The log now says once that the status cannot be read.

**Meanwhile.** Let `/api/v2/status` through.
