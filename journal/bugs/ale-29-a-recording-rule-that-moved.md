# ALE-29: renaming a group of recording rules ended the alerts of other groups

Status: fixed

**Found by** a tester of the core promises, on real processes.

**How it showed.** With no fault, a group that recorded `job:up` was renamed. An alert on `job:up` in another group was resolved, lost its `for` timer
and paged again, and one on `absent(job:up)` paged. Moving a rule to another group or file did the same.

**Cause.** The old group marked its series stale within 10 s. The new one has other times, so the marker stood until its next evaluation.

**Fix.** A rule has moved if, after the edit that removed it, another group has one with its name and labels, which has its expression too or came with that edit (`rules/moves.go`).
The old group then writes no markers. The new rule takes what the old one recorded last as its own, and marks stale what does not come again,
also if it moves on or is deleted before its first evaluation. This follows from the texts alone, so no fault changes it.

**Tests.** `TestARecordingRuleThatMovesLeavesNoGapAndNoSeriesBehind` failed before. `TestARuleThatMovesAndIsDeletedAtOnceEndsItsSeries` and
`TestADeletedRuleEndsItsSeriesThoughAnotherHasItsName` guard against series that stay.

**Cost.** Two more queries for each of a moved rule's evaluations, until it has made one that is 10 s after the edit. A series that ends just then
ends at the new group's next time, and not within 10 s. No format changes. While older nodes evaluate one of the two groups, there can still be a gap, or a series can stay for 5 minutes.

**Not chosen.** Writing no markers at all would keep ended series for 5 minutes. A marker at the new group's next time would hide the series from the rules before the moved one.

**A fault of the first fix.** In 1 of 300 further seeds of the random edits, a rule moved and was deleted before its first evaluation while no node ran. Its end did not wait for its sources,
and so missed a series. It now does (`TestFaultsChangeNothingThoughARuleMovesAndGoesAtOnce`).

With far more and closer moves, 1 of 300 seeds still differed, by one evaluation of an alert. A group was renamed and renamed back within 2 s, and both names had the same times. Their texts then read
each other, and in such a cycle the order of equal times is left to chance (ALE-35).

The fix also caused ALE-32 and ALE-33.
