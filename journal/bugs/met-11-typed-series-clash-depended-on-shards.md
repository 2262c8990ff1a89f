# MET-11: series that differ only in `__type__` gave an error on one shard and a number on many

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** `sum(count_over_time(m[5m]))` over two such series failed on one shard, as in Prometheus, and gave 2 on sixteen.

**Cause.** Functions drop `__type__` and `__unit__` with the name. A series' key leaves out only the name, so no shard saw both series.

**Fix.** Each shard says which types and units its selected series have. If there is more than one kind in all, the query is evaluated in full.

**Tests.** `TestAClashOfTypedSeriesDoesNotDependOnShards`, and `TestSeriesWithTypesAndUnitsAreAnsweredAsByTheEngine` on random series.

**Cost.** A shard's partial aggregation holds one more series, without points, which an older node ignores. An aggregation over series of several types or units moves their samples.

**What was not used.** Evaluating in full at any series with a type would have done that to every query of a sender that sets them. `TestSeriesOfOneTypeAreStillAggregatedAtTheShards` guards against it.
