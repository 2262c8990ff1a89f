# rules-8: renaming a group or raising its offset skipped a window

Status: fixed

**Found by** a model that tested rules and alerts.

**How it showed.** Lines that were acknowledged before the edit fired nothing in 4 of 12 groups whose range was their interval.

**Cause.** A group's times follow from its name and offset, so two evaluations could be nearly two intervals apart.

**Fix.** If the next text, group or bridge would leave a hole, the old one evaluates the rule once more at its last row (`seams.go`). The texts alone say so, so replays and other nodes agree. The rules that stay sit that time out.

**Test.** `TestNoEditLeavesLinesBetweenTwoWindows` and `TestTheRulesThatStayAreNotEvaluatedForOneThatMoves`.

**Cost.** One more evaluation, and one more sample of a recorded series, at such an edit.
