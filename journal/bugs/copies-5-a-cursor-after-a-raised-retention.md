# copies-5: a live tail skips expired lines in silence once the retention has been raised

Status: fixed

**Found by** a model that tested the fixes of logs, traces and the page.

**How it shows.** A line expires under a short retention, that is raised, and a tail resumes from before the line. It gets no error.

**Cause.** The fix of [keeper-7](keeper-7-a-cursor-past-the-retention.md) goes by today's retention, and a checkpoint keeps no earlier one.

**Fix.** Before the retention of logs is raised, the command notes in `retention-past` how far each tenant's lines may have expired. A cursor from before the last change is held against that too.
The checkpoint could not keep it, since 872a33df must go on reading that. A raise by the command of 872a33df leaves no note.

**Test.** `TestALiveTailDoesNotSkipLinesThatExpiredUnderAnEarlierRetention` in lab/sim was marked. `TestALiveTailGoesOnAcrossARaiseOfARetentionThatTookNoneOfItsLines` guards the other side.

**Cost.** A tail that is catching up from before a change of the retention makes one more GET for each step.
