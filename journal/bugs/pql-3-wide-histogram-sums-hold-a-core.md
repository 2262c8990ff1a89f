# PQL-3: adding histograms with very many buckets holds a core past the query's timeout

Status: partly fixed

**How it showed.** `sum(h)` over ten histograms of 20,000 buckets, none in common, ran for 32 s with a timeout of 0.5 s.

**Cause.** Prometheus inserts buckets one at a time, and moves all that follow, so the time grows with the square of the buckets. The engine looks at its context only between steps.

**Fix.** A query gets 422 if a sum in it could have over 40,000 buckets. So one sum takes about a second at most, and functions over time stop between windows.

**What is left.** All the groups of one step are still summed without a pause. `sum by` over 200 groups of 34,000 buckets keeps a core after its timeout. The query's memory limit bounds the number of groups.

**Tests.** `TestAddingWideHistogramsEndsNearItsTimeout` for the fix. `TestBugMetricsManyWideSumsStopAtTheirTimeout` shows the rest, and is expected to fail.

**Cost.** A query that adds histograms whose values span over 20 powers of ten, at the finest schemas, may be refused.

**A try that failed.** The forecast at first took the result of any function of histograms for histograms, and so refused `sum(count_over_time(h[1m]))`.

**What was not used.** A bound on all buckets times those of the widest sum would, by the forecast's figures, refuse a plain sum over ten thousand OTLP histograms. It was not tried.
What is left to try is for Pail to add each group's histograms itself, by merging their spans, and to hand the engine the result.
