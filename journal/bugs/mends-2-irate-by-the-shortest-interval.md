# mends-2: `irate` goes by the shortest of the intervals that end together

Status: open

**Found by** a model that tested the fixes to metrics.

**How it showed.** Two workers with equal resources exported deltas on the clock, every 60 s and every 10 s. `irate` was 61 and then 1, for a steady 11, with no warning. 872a33df does the same.

**Cause.** Deltas of one millisecond are one sample, and `addLengths` keeps only the shortest of their intervals.

**Fix.** There was no time to try one.

**Test.** `TestBugIrateGoesByTheShortestInterval` in lab/bugs.
