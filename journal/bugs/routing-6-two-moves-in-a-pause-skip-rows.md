# routing-6: a rule that moves twice within a pause can leave rows between two windows

Status: open

**Found by** seed 15 of `TestNoSpanIsMissedWhileARuleMovesAndItsAlertmanagerChanges`, which was the only one of 240 to fail. That test keeps the first 12.

**How it shows.** One edit moves a rule with a `query_offset` of 30 s to a group that had none, and gives that group the offset and a longer interval. Within those 30 s, another edit moves it on to a shorter interval. 5 s of spans then fire no alert, and no built-in alert says so. It needs no fault, and a range that is no longer than the interval.

**Cause,** by reading. A bridge evaluates the rows up to the first edit, and gets no seam at its end, since the heir's longer window would cover the rest. The rule leaves the heir before that has evaluated it, and the second move is not compared with the bridge's last evaluation.

**What is left to try.** Let `addSeamFor` look past an heir that never evaluates the rule. The oracle's model of row times must then do the same.

**Test.** `TestBugARuleThatMovesTwiceInAPauseMissesNoSpan`.
