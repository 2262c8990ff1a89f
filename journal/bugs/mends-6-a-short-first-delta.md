# mends-6: a third worker's short first delta inflates the others' rate

Status: open

**Found by** a model that tested the fixes to metrics.

**How it showed.** Two workers with equal resources exported deltas 5 ms apart. A third began with a delta of 1 s, and `rate` was 40 for 30, with no warning. 872a33df does the same.

**Cause.** Probably `link` puts the short delta in a steady worker's chain. That worker's next delta then begins a chain that is scaled up.

**Fix.** There was no time to try one.

**Test.** `TestBugAShortFirstDeltaInflatesOtherWorkersRate` in lab/bugs.
