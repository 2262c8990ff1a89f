# ALE-14: an alert paged nobody if Alertmanager restarted and the alert's node was replaced

Status: fixed

**Found by** whom was not recorded.

**How it showed.** Alertmanager took an alert and went down within its `group_wait`. The node was killed, before or after it had noticed. Its successor sent only the end, or held the alert for a few seconds.

**Cause.** What ALE-1 and ALE-9 know of a lost alert was only in the node's memory.

**Fix.** A state says which alerts may have been forgotten, and when one was announced again. A successor that cannot reach Alertmanager takes a young alert for lost, as the first node would have.
So does one that finds that the group had no node for a minute, since nobody would have seen a restart.

**Tests.** `TestASuccessorAnnouncesAnAlertThatAlertmanagerMayHaveForgotten`, `TestAnAlertIsAnnouncedAgainIfItsNodeAndAlertmanagerWentDownTogether`. Both failed before. No real Alertmanager was run.

**Cost.** One more optional field in a state. After an outage, the end of an alert that was under 6 minutes old is held back for up to as long as it fired.
A restart that falls between two requests is still not seen. Alertmanager has then accepted the alert and lost it, as it would one from Prometheus.
