# E1: a rule that came with a higher offset missed the rows inside it

Status: fixed

**Found by** a review of the tests that had been changed.

**How it showed.** An edit added an alert and raised `query_offset`. A cause inside the new offset paged at b2bf69e, and not at 872a33df. The test had been changed to accept that.

**Cause.** Each row time has one text, and the group had passed those rows with the text before.

**Fix.** A rule that comes into a paused group begins at that time less the offset. It owes the rows that the group has passed, and makes each evaluation when it is due (`newcomers.go`). One that replaces a rule of its name does not, or it would page for the same cause again.
To leave those rows to a replay was rejected: the page would come a whole offset late, and never for a rule without replays.

**Test.** `TestARuleThatCameWithAHigherOffsetLosesNoAlertWhenThatIsLowered`, as it was at b2bf69e, and `TestARuleThatComesIntoAPausedGroupBeginsAtItsOffset`.

**Cost.** One more field in the state. Until the pause ends, such a rule is evaluated up to 5 s late, and its replays wait.
