# ALE-18: an alert paged nobody if only a dead Alertmanager had had it for long, and its node was replaced

Status: fixed

**Found by** a run of random outages of Alertmanagers, with kills and rivals.

**How it showed.** Random outages of one to three Alertmanagers, with kills and rivals. The first took an alert and died within its `group_wait`. The second was down, and came back shortly before the alert's end.
The node was replaced before it had seen the first go. Its successor gave the second the alert for a few seconds, and then the end.

**Cause.** A state says since when some Alertmanager has had an alert, and not which. The successor took that time for all of them.

**Fix.** While an alert fires, is young, and some Alertmanager got it late or never, the state says so. A successor then gives it to each for the whole time, unless it has ended.
A first try called it forgotten. A successor then paged again for an alert that had just been resolved (`TestASuccessorDoesNotAnnounceAnEndedAlertAgainForAnAlertmanagerThatIsDown`).

**Tests.** `TestASuccessorKnowsThatAnAlertmanagerGotAnAlertLate`, which failed before. No real Alertmanager was run.

**Cost.** If a node is replaced while an Alertmanager is down, the ends of its young alerts come later, by up to 6 minutes with the default routes. One more optional field in a state.
