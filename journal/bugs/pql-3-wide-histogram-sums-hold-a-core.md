# PQL-3: adding histograms with very many buckets held a core past the query's timeout

Status: fixed

**Found by** whom was not recorded.

**How it showed.** `sum(h)` over ten histograms of 20,000 buckets, none in common, ran for 32 s with a timeout of 0.5 s. So did `sum by` over 200 groups of 34,000 buckets.

**Cause.** Prometheus inserts buckets one at a time, and moves all that follow, so the time grows with the square of the buckets. The engine looks at its context only between steps.

**Fix** (`query/sums.go`).

- A query gets 422 if one sum in it could have over 40,000 buckets. So one addition takes about a second at most, and functions over time stop between windows.
- If the forecast says that all the sums of one step could take seconds, the query starts again without shortcuts. Pail then adds each group's histograms itself, and can stop after each.
  The engine is given the sum and empty histograms, so its counts and notes stay the same.
- In such a query, a `+` or `-` is refused if the pairs that really meet at one step are too long to add. So is an `avg` that would copy a wide sum for tens of thousands of series.

**Tests.** `TestAddingWideHistogramsEndsNearItsTimeout`, `TestManyWideSumsStopAtTheirTimeout` and `TestNoOperationOnManyWideHistogramsOutlastsItsTimeout` fail without the fix.
`TestHistogramsThatAreSummedAheadGiveTheEnginesAnswer` compares both ways of adding.

**Cost.** A sum over several thousand histograms that have thousands of distinct buckets is begun twice, and the second time moves samples. A step can still outlast its timeout by a few seconds.

**Tries that failed.** The forecast at first took the result of any function of histograms for histograms, and so refused `sum(count_over_time(h[1m]))`.
It then counted all the buckets between the lowest and the highest, so one infinite observation at schema 6 or finer had `rate(h[5m])` refused. And it left out custom buckets, which are as slow to add.
It now counts the buckets that exist: `TestOnlyBucketsThatExistCountTowardsTheLimitOfASum`.
