# RUL-1, PRO-2: after an outage, an alert on a series that another group records was never raised

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** An oven was hot for 40 s within an outage of 70 s. Nothing was sent, and every rule showed `ok`.

**Cause.** Groups caught up side by side. The alert's group read the missed times before the other had committed them, and never
looked again.

**Fix.** Each rule knows its sources: the rules of its tenant whose series or `ALERTS` it may read (`sources.go`). It is evaluated
for a time only once they have committed all earlier times. All evaluations are in one order, by time and then by depth, so cycles
cannot deadlock and need no timeout. After 25 s the rule owes its evaluations and shows as failing, and the rest of its group goes
on.

**Tests.** `TestAShortOutageLosesNoAlertOnAnotherGroupsSeries`, and `TestFaultsChangeNeitherWhatIsSentNorWhatIsRecorded`, which
plays random rule files with and without random faults.

**Cost.** A group that reads another's series makes one more strong read for each pass, and reads the state of each such group on
another node once for each of that one's evaluations. A rule is silent, and shows as failing, while its source is held up.
