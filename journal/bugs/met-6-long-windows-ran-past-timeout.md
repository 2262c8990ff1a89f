# MET-6: a function over a long window ran on long after its timeout

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** With a timeout of 0.5 s, `quantile_over_time(0.9, m[7d])` at 101 steps ran for 10 s, and a window under `@` for 14 s.

**Cause.** The engine looks at its context between series, or when it reads a sample. Over the windows of one series it does neither. The shards' own aggregation looked after every 32 windows, however long.

**Fix.** Every function over time is wrapped (`query/hooks.go`). The wrapper finds its query, counts the window's samples, and gives way after each 10,000. The shards' aggregation counts samples in the same way.

**Test.** `TestAQueryOverLongWindowsStopsAtItsTimeout`. Its three cases took 4.6 to 15 s, and take 0.5 to 0.65 s.

**Cost.** One lookup in a map for each window that the engine computes. One window is still computed whole.

**Tried against the fix.** Every function over time, over three days of floats, 20,000 histograms and windows under `@`, alone and in a sum, at 291 and 10,001 steps: with a timeout of 150 ms, all ended within 0.8 s. `sort_by_label` did not: see [PQL-8](pql-8-sort-by-label-could-not-be-stopped.md).
