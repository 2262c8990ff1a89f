# copies-5: a live tail skips expired lines in silence once the retention has been raised

Status: open

**Found by** a model that tested the fixes of logs, traces and the page.

**How it shows.** A line expires under a short retention, that is raised, and a tail resumes from before the line. It gets no error.

**Cause.** The fix of [keeper-7](keeper-7-a-cursor-past-the-retention.md) goes by today's retention, and a checkpoint keeps no earlier one.

**Fix.** None was tried. The checkpoint could keep the latest horizon that has been in force.

**Test.** `TestBugALiveTailDoesNotSkipLinesThatExpiredUnderAnEarlierRetention` in lab/sim.
