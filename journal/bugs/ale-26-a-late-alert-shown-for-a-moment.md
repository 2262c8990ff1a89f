# ALE-26: a long late alert was shown for only a moment, and paged nobody

Status: partly fixed

**How it showed.** Late rows gave a cause of 100 s, and Alertmanager had its alert for 10 s, which is less than its `group_wait`. The same happened to a cause of 3 minutes if a brief one followed it, late or on time.

**Cause.** A replay showed only the last run of a series, and only up to the end of its own span. That firing then kept all later replays from firing for the rest. Before ALE-23's fix, a cause that lasted did page again.

**Fix.** A replay that has found an alert looks up to 6 minutes further, and shows it for its longest run. An alert that has fired for at most 30 s in all no longer stands for a longer one, which fires anew (`rules/length.go`).

**Tests.** `TestALateAlertIsShownInFullWhereverAReplayEnds`, `TestABriefLateAlertDoesNotHideALongOne`, `TestAnAlertThatFiredForAMomentDoesNotHideALongLateOne`. All failed before.

**Cost.** One more range query for a replay that finds an alert. In a group of at most 30 s, one more query of `ALERTS` for a replay that meets an alert which has fired, and a read of its state if `ALERTS` shows it as brief.
With a `group_wait` under 30 s, the brief alert and the long one can both page.

**Why the rest stays.** An alert that Alertmanager has had for over 30 s counts as heard. If its route waits longer than that, late rows which make it longer do not bring it back. To fire it anew would page twice wherever the first part was announced, and nothing tells a node whether it was.
`TestBugAnAlertThatFiredForAMinuteDoesNotHideALongLateOne` shows it.

**Meanwhile.** Set `query_offset` to the senders' lag.
