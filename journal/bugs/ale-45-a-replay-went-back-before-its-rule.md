# ALE-45: a `query_offset` that was raised and put back paged for the time before a rule was loaded

Status: fixed

**Found by** a tester of the fixes, on real processes. The fix of ALE-41 caused it.

**How it showed.** A new group recorded `all:up` and alerted on `absent(all:up)`. Its offset went from 0 to 5 minutes and back within a minute, and the alert paged, although no evaluation had found the series absent.

**Cause.** The replay of the skipped time began 5 minutes back. Its source was made again only from when it was loaded.

**Fix.** Both now begin no earlier than the rule's first rows, by one function (`firstEvaluation` in `rules/skipped.go`).

**Tests.** `TestAnOffsetThatIsRaisedAndPutBackFiresNothingFromBeforeTheRule`, all of whose cases failed before. `TestARuleThatCameWithAHigherOffsetLosesNoAlertWhenThatIsLowered` guards the fix.

**Cost.** A recording rule that came in the edit which raised the offset is not made again for the time before that, so its readers show as failing if the offset is soon lowered.
