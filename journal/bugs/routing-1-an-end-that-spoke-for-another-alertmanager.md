# routing-1: one Alertmanager's receipt of an end spoke for another that still held the alert

Status: fixed

**Found by** seed 650010 of `lab/witness`. Behind a hidden status, two short alerts ended, and no `PailRuleBlind` named their time.

**Cause.** A successor announced the alerts again to one of two Alertmanagers. The other then counted as late, so it was sent only the end, and was not asked when it had started.
It took that end 0.3 s later. Two that are first sent an alert within 2 s count as having had it equally long, whatever they were sent, so the record said that the end was accepted.
The first one's own end, and the write-off that goes with it, were then only in the node's memory, and the node was paused.

With a status that shows a restart, the same steps lost a page in silence: the next node ended at once an alert that was owed 50 s.

**Fix.** An Alertmanager that a node has sent only the end is later than one that it has sent the alert, however close the two were (`receipt.hadEarlier`). The end then stays in doubt in the record, and any successor asks again.
Reading found two smaller gaps. A pass took the write-offs and the receipts under two locks, and could get a receipt without its write-off. And an end that was accepted just after an Alertmanager had been unreachable was not written off. Neither has a test of its own.

**Tests.** `TestAnEndThatOnlyALateAlertmanagerHasTakenLosesNoWriteOff` failed in 6 of its 24 cases, and `TestAnEndThatOnlyALateAlertmanagerHasTakenCutsNoHoldShort` in 9 to 13.

**A wrong guess.** The first fix marked only the receipts that an end had created. A record that was posted while the end was on its way gave it an empty one, and 2 of 72 runs still failed.

**Seed 640001** sent an episode's end a second time, after late rows and under faults. It cut no page short. P141 allows that, so it stays.
