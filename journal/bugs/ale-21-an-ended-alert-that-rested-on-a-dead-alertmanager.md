# ALE-21: an ended alert paged nobody if only a dead Alertmanager had had it for long, and its node was replaced

Status: fixed

**Found by** whom was not recorded.

**How it showed.** As ALE-18, but the node was killed after the alert's end, before it had noted that the first Alertmanager was gone. The second had had the alert for a few seconds, and its successor sent only the end.

**Cause.** ALE-18's fix left ended alerts out, since a state did not say which Alertmanager had had one. And a failure of the first was passed on to the second only at that one's next turn.

**Fix.** A state now says which Alertmanagers a young alert rests on. If none of those takes the end from a successor, the others are given the alert. A failure is passed on, and committed, at once (ALE-20).

**Tests.** `TestASuccessorKnowsThatAnEndedAlertRestsOnALateAlertmanager`, which failed before. In 500 random runs with one to three Alertmanagers, restarts, cut links, hangs and kills, every alert paged and none stayed firing.
In 94 of them one Alertmanager paged twice, as it may after an outage. Each outage lasted over a minute.

**Cost.** One more optional field. It goes by the order of the `--alertmanager` flags, so that should be the same on all nodes.

**What broke it.** Restarts of up to three Alertmanagers were played against kills, with 3,000 seeds. Two races lost the page, and each test failed before its mend.

- An end that was under way to the second Alertmanager was taken as its receipt for the alert that it had just been handed. That also failed this bug's own test in about one run of eight (`TestAnEndThatIsUnderWayDoesNotUndoAHandOver`).
- While one Alertmanager was given the alert again, another that got only the end kept the old time in the state. A second successor then ended it early (`TestAStateSaysThatAHoldHasBegunAgainThoughAnotherAlertmanagerHasTheEnd`).

The second could also be sent the end a moment before the first was found dead, and then the alert again. That lost no page, but failed `TestAnAlertmanagerThatComesBackJustBeforeAnEndHasTheAlertForLongEnough` in 6 runs of 80.
An Alertmanager that got an alert late now gets its end up to 2 s after the others.
