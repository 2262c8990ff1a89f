# ALE-47: a recorded series that ends while `query_offset` is raised gets no staleness marker once that is put back

Status: fixed

**Found by** a tester of the fixes, on real processes. It is older than the fix of ALE-41.

**How it showed.** A series was being recorded when its group's offset was raised. Its cause ended, and the offset was put back. The series stayed for 5 minutes after its last sample, and an alert with `for` on it paged falsely.

**Cause.** A rule marks the series that its last evaluation gave and its next does not. Under the higher offset it goes back in time, so it marks this one before its newest sample, and then forgets it.
The lower offset jumps over the evaluation that would have ended it.

**Fix.** An evaluation that jumps over the rows which its rule had reached at a raise looks up the series that were stored then, and marks those that it does not give (`rules/raised.go`). The texts alone say when, so a successor does the same.
To end no live series, it takes one only if nobody has written it since, the earlier text still gives it for the time of its last sample, and no other rule does.

**Tests.** `TestASeriesThatEndsWhileTheOffsetIsRaisedIsMarkedStale` and `TestASeriesOfTwoOffsetsIsMarkedStaleAfterAThird` failed before. `TestLoweringARaisedOffsetEndsNoLiveSeries` guards the other side.
Of 400 random runs with two to four edits of the offset and with restarts, 81 left a dead series in sight before and none does now. None ended a live one.

**A first try** took a sample at the time of another of the group's offsets for someone else's, and left a dead series in 7 of those runs.

**Weighed, and not built.** Keeping the last series in memory at the raise is less code, but a takeover or a failed commit loses them.

**Cost.** A few more queries for each recording rule, in the evaluations of about 10 s and one interval after a raised offset is lowered. Other evaluations are unchanged.

**Left open.** In doubt a series is left for its 5 minutes, as when its rule is removed while the offset is raised ([ALE-48](ale-48-a-rule-removed-under-a-raised-offset.md)).
