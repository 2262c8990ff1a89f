# routing-6: a rule that moved twice within a pause could leave rows between two windows

Status: fixed

**Found by** seed 15 of `TestNoSpanIsMissedWhileARuleMovesAndItsAlertmanagerChanges`, which was the only one of 240 to fail. That test keeps the first 12.

**How it showed.** One edit moves a rule with a `query_offset` of 30 s to a group that had none, and gives that group the offset and a longer interval. Within those 30 s, another edit moves it on to a shorter interval. 5 s of spans then fired no alert, and no built-in alert said so. It needed no fault, and a range that is no longer than the interval.

**Cause.** A move got no seam, and a short one no bridge, if the heir's first window would cover the last rows. But an heir that is paused can lose its text before it has evaluated anything.

**Fix.** An alerting rule that moves to a group which must still wait is evaluated up to the last row that this has passed (`mayNeverAlert`). The first edit alone decides that, with the seams and bridges that there were. So the rows are evaluated, and nothing is written off.

| Option | Outcome |
|---|---|
| Let the second edit add the seam | Not built. The old group has passed that time by then, and may be gone |
| Write the time off | Not built. It needs the same search for the hole, and pages for rows that can be read |
| A seam at the first edit, but no new bridge | 1 of 200 random pairs of edits still lost spans, where 2 had |
| A seam, and a bridge where one is needed to hold it | Chosen. None of 600 lost any |

**Cost.** Such a move, which includes most moves to a longer offset, costs one more evaluation. Its window overlaps the next, as any seam's does.
Recording rules are left as they were, since a counter of spans would count the overlap twice. So their samples can still leave out those seconds.

Bridges are derived from the texts, so this build also finds them for moves that an earlier one has made. In a trial of 12 such restarts, from 2 minutes to 8 hours after the move, the notifications were the same as without the fix.
Nodes with and without the fix were not run side by side. They would disagree on such a bridge, but the upgrade to this release stops all old nodes.

**Tests.** `TestARuleThatMovesTwiceInAPauseMissesNoSpan`, and seeds 130 and 152 of `TestTwoEditsWithinAnOffsetMissNoSpan`, failed before.
With the fix, seed 15 passes, and no new seed failed: 200 of the test that found this, 150 of the oracle's `draw`, 100 each of `drawLeaps` and `drawShuffle`, and 150 against the reference. None fired a built-in alert without a cause.
