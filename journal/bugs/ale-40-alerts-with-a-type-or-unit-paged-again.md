# ALE-40: an alert with a `__type__` or `__unit__` label paged again in each round of replays

Status: fixed

**Found by** a tester of the rules, on real processes.

**How it showed.** With no fault and no late row, `g > 5` on `g{__type__="gauge"}` fired and ended, and paged again 11 minutes later. If two of a rule's alerts differed only in those labels, its replays failed, and a late alert was lost.

**Cause.** A replay asks `ts_of_last_over_time(ALERTS{...})` which alerts have fired. That function drops the two labels with the name, but an alert keeps them, so it was never found.

**Fix.** The replay asks once for each type and unit that its alerts have, and puts the labels back. Leaving them out of the comparison would have let one alert hide a late one that differs only in them.

**Tests.** `TestAnAlertFiresOnceWhateverItsLabels`, which failed before for these two of its eleven labels, and `TestAReplayKnowsAnAlertByItsTypeAndUnitToo`, which failed before.

**Cost.** A replay that finds alerts of several types or units makes one query for each.
`ALERTS` replaces an alert's own `alertstate` label, so two alerts that differ only in that still count as one when a replay asks what has fired. That is part of RUL-9.
