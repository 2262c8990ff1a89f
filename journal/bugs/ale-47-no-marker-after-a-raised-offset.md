# ALE-47: a recorded series that ends while `query_offset` is raised gets no staleness marker once that is put back

Status: open

**Found by** a tester of the fixes, on real processes. It is older than the fix of ALE-41.

**How it showed.** A series was being recorded when its group's offset was raised. Its cause ended, and the offset was put back. The series stayed for 5 minutes after its last sample, and an alert with `for` on it paged falsely.

**Cause.** A rule marks the series that its last evaluation gave and its next does not. Under the higher offset it goes back in time, so it marks this one before its newest sample, and then forgets it.
The lower offset jumps over the evaluation that would have ended it.

**Test.** `TestBugASeriesThatEndsWhileTheOffsetIsRaisedIsMarkedStale`.

**Not yet tried.** The first evaluation under a higher offset could keep the series of the one before as strays (`rules/strays.go`), which are marked once an evaluation has passed their last sample.

**Meanwhile.** Leave a raised offset in place for at least as long as it was raised by.
