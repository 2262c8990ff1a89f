# TES-17: a stray block of late rows keeps its large neighbours from merging

Status: fixed

**Found by** `TestHazard24LongNamesAlone`, which failed now and then. In its last round 24,800 of 1,168,322 bytes were merged, and no block had been widened.

**Cause.** A run of blocks began at its oldest and ended 16 minutes later. So a small block of rows that were just 16 minutes late put that end between the large block and its copy.
In the second round the late block merges with small on-time blocks, and so leaves the tier. By the third those are gone, which is why only that round failed.
A block that was 11 to 16 minutes late joined the run, and widened its output into the next tier. That was the cause found earlier, for which the test had been eased. No answer was wrong.

On a real node of 872a33df, two pushes of 4 MB that are 20 s apart stayed unmerged in 3 of 3 runs beside one line that was 16 minutes older than their middle. With that line 30 minutes old they merged.
The failed run's blocks were not kept, so that this was its cause is an inference from its sizes and its round.

**Fix.** A gap of half a span ends a run, except in the last tier. That removes both causes. The real node then merged in 3 of 3 runs, and the Hazard 24 tests demand the whole merge again.

**Test.** `TestStrayLateBlocksKeepNoLargeNeighboursApart` plays the rounds on the planner. Without the fix 119 of 5,000 seeds fail, 9 of them with no widened block. Our first model had two rounds, and showed nothing.

**Cost.** Blocks of a shard that flushes less often than every 8 minutes meet one tier later.
