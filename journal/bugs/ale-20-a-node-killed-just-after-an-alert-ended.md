# ALE-20: an alert pages nobody if Alertmanager loses it, and its node dies just after its end

Status: open

**How it showed.** Alertmanager took an alert and went down within its `group_wait`. The alert ended before any request had failed. The node was killed before its next state, and its successor sent only the end.
The window is one interval after the first request that fails, and that request's timeout if it hangs.

**Cause.** An end is committed before it is sent, and what came of sending it is committed with the next evaluation. So the state is the same whether Alertmanager took the end or was gone.

**Tried.** Having the state call an ended alert forgotten until its end is known to be accepted, for the case of ALE-18. In random runs, a successor then paged again for alerts that had been announced and resolved, so it was taken back.
Committing a state as soon as a request fails would narrow the window, and is untried.

**Test.** `TestBugASuccessorAnnouncesAnEndedAlertThatAlertmanagerMayHaveForgotten`.

**Meanwhile.** Run two Alertmanagers, and restart one at a time.
