# ALE-9: an alert paged nobody if the only Alertmanager that had it died

Status: fixed

**Found by** whom was not recorded.

**How it showed.** Of two Alertmanagers, one was down. The other took an alert, and died for good within its `group_wait`. The first came back after the alert had ended, and was sent only the end.

**Cause.** Any receipt counted as the alert having been announced. ALE-1 announced it again only to the same Alertmanager.

**Fix.** While all that had an alert may have lost it, one that never had it is treated as if it had lost it too.

**Tests.** `TestAnAlertThatOnlyADeadAlertmanagerHadIsAnnouncedToAnother`, which failed before, and `TestAnAlertmanagerThatComesBackDoesNotPageForWhatAnotherHasAnnounced`. No real Alertmanager was run.

**What broke it.** A death is seen only at the next request, up to 80 s later. An Alertmanager that came back before then took the alert for its last 8 s, or only its end, and so counted as having had it.
Now one that got an alert over 2 s after the others is given it again too, once (`TestAnAlertmanagerThatComesBackJustBeforeAnEndHasTheAlertForLongEnough`,
`TestAnAlertmanagerThatGotOnlyTheEndIsGivenTheAlertWhenTheOtherTurnsOutDead`, which failed before).

**Cost.** If the dead one had paged after all, the alert pages twice.
