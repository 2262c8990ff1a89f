# ALE-37: a recorded series got no staleness marker if `query_offset` was lowered just before a restart

Status: fixed

**Found by** a tester of the fixes, on real processes.

**How it showed.** The offset of 100 groups went from 30 s to 0, and their node was restarted 7 s later. In 15 of them, a series whose cause had ended in the skipped time stayed in sight.

**Cause.** A node evaluates the old text until it hears of an edit. Its successor took that evaluation for one of the new text, and so looked for its series at the wrong time.

**Fix.** If the last evaluation came within 10 s after the offset was lowered, a successor also looks up what the earlier text stored last (`beforeLowering` in `rules/raised.go`).
It uses the search of [ALE-47](ale-47-no-marker-after-a-raised-offset.md), with its guards against ending a live series, and only if the rule still has the same expression.

**Test.** `TestASuccessorEndsASeriesThatWasRecordedWithTheOffsetBefore` failed before. It also checks that a live series stays.

**Cost.** A few more queries for each recording rule, once, in such a takeover.

**Left open.** If the expression is edited as well, the series is left for its 5 minutes ([ALE-48](ale-48-a-rule-removed-under-a-raised-offset.md)).
