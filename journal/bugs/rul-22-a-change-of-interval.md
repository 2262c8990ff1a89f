# RUL-22: a change of interval fired a new rule for the past, or hid a firing alert

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A rule fired for what happened 40 minutes before it was written. A node showed no alert while one fired.

**Cause.** The new interval was applied to the time of a state that was made under the old one.

**Fix.** A shelf holds when a group's interval changed and what it was, and when each rule's name was first loaded (`age.go`).
Neither applies to earlier times. A state that was read around such a change is read again.

**Tests.** `TestANewRuleDoesNotFireForTheTimeBeforeItWasLoaded`, `TestEveryNodeShowsTheLastCommitAfterAnIntervalGrows`.

**Cost.** Format: shelves are of version 2, as for RUL-21.
