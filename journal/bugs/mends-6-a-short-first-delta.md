# mends-6: a third worker's short first delta inflates the others' rate

Status: fixed

**Found by** a model that tested the fixes to metrics.

**How it showed.** Two workers with equal resources exported deltas 5 ms apart. A third began with a delta of 1 s, and `rate` was 40 for 30, with no warning. 872a33df does the same.

**Cause.** Deltas were put in chains in the order of their ends, so the short one took a steady worker's place. That worker's next delta then began a second chain, which was scaled up too.

**Fix.** Deltas that meet exactly are paired first, one to one. Only those that are left over take the nearest chain.

**Test.** `TestAShortFirstDeltaTakesNoOtherWorkersPlace`.

**Cost.** None was measured.
