# PQL-4: over several steps, `limitk` and the ties of `topk` may pick other series at each request

Status: fixed

**Found by** whom was not recorded.

**How it showed.** `limitk(3, sum by (i) (h))` over three steps gave other series each time, when the histograms had to be aligned (PQL-2) or summed ahead (PQL-3).
So did `limitk` above a `label_replace` that is too large to be left to the engine. Each value is right; only the choice changes.

**Cause.** These operators follow the order of their input. Pail's own passes are functions that the engine calls for each step, and it gathers the results of those in a map.

**Against Prometheus.** It documents that `limitk` picks deterministically, so this breaks its promise, and its engine gave one answer in ten runs of `limitk(3, sum by (i) (m))`.
It does not keep the promise everywhere itself: `limitk(3, abs(m))` gave ten answers in ten runs.

**Fix.** Pail makes the choice itself at each step, by value and then by labels, and gives the engine only the series that it is to keep (`query/ranks.go`). That order is total, so the choice
does not depend on the shards either. An instant query whose input is sorted keeps that order, and a sort is given its input in the order of its labels, since `count_values` and `histogram_quantile` return theirs from a map even at one step.
The exception that left small calls of `label_replace` to the engine is gone, with its limit and its restart.

**Tests.** `TestLimitkPicksTheSameSumsOfAlignedHistograms`, `TestLimitkPicksTheSameSeriesAboveALargeLabelReplace`, `TestRanksPickTheSameSeriesAboveAnyExpression` and
`TestRanksAreThoseOfAPlainModelInAnyPieces` (random values, NaN, groups, a `k` that changes, one shard or several) were seen to fail without the fix. `TestAnInstantLimitkKeepsTheOrderOfASort` guards what worked before.

**Cost.** One more pass over the operator's input. Over 5,000 series and 241 steps, `topk(10, m)` went from 185 to 238 ms, `topk by (g) (3, m)` from 258 to 373 ms, `limitk(5, m)` from 104 to 152 ms, and `topk(10, rate(m[5m]))` stayed at about 290 ms (best of seven, on a busy machine). Among equal values, Pail may pick other series than Prometheus does. While nodes of an older build answer for some shards, their ties fall as before.

**Tried before.** Leaving small calls of `label_replace` to the engine only narrowed the bug. Sorting the input cannot work over several steps, since the engine gathers every function's results in a map.

**Tried against the fix.** 9,000 queries without ties, with odd and changing `k`, subqueries and `@`, on one shard and on several, gave the answers and errors of the engine.

**Tried against the fix.** 10,000 random queries without ties gave the answers and notes of Prometheus's engine: nested ranks, subqueries, `@`, histograms among the floats, and parameters that vary by step or are no valid number.
But an instant `limitk` no longer followed a sort through `or` or a join, as in `limitk(3, sort_desc(m) * on (job) group_left info)`. It does again, and the unsorted side of such an `or` goes by labels.
`TestAnInstantLimitkKeepsTheOrderOfASort` has these cases, and was seen to fail.
