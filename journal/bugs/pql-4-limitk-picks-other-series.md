# PQL-4: over several steps, `limitk` and the ties of `topk` may pick other series at each request

Status: open

**How it showed.** `limitk(3, sum by (i) (h))` over three steps gave other series each time, when the histograms had to be aligned (PQL-2) or summed ahead (PQL-3).
So did `limitk` above a `label_replace` that is too large to be left to the engine. Each value is right; only the choice changes.

**Cause.** These operators follow the order of their input. Pail's own passes are functions that the engine calls for each step, and it gathers the results of those in a map.

**Against Prometheus.** It documents that `limitk` picks deterministically, so this breaks its promise, and its engine gave one answer in ten runs of `limitk(3, sum by (i) (m))`.
It does not keep the promise everywhere itself: `limitk(3, abs(m))` gave ten answers in ten runs.

**Tests.** `TestBugLimitkPicksTheSameSumsOfAlignedHistograms` and `TestBugLimitkPicksTheSameSeriesAboveALargeLabelReplace`, both marked.

**Tried.** Small calls of `label_replace` are left to the engine, and only queries that need it are aligned. That narrowed the bug to these cases. Nothing was tried for the rest:
a function cannot order the series that the engine gathers, so Pail would have to make the choice itself, at each step.

**Meanwhile.** Use `limit_ratio`, which goes by a hash of the labels.
