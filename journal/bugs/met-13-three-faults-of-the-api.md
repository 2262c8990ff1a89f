# MET-13: three small faults of the Prometheus API

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** Remote write 2.0 reported a stale histogram as a sample. An exemplar at the least timestamp made `query_exemplars` invalid JSON.
`rate(m[step()])` got 400 from `query_exemplars` and `format_query`.

**Cause.** The marker is stored as a float, and the reply counted what was stored. Prometheus's encoder negates a negative time. The text was checked as an instant query, whose step is 0.

**Fix.** The decoder counts such markers for each series, and the reply moves those of the series that were stored. The least timestamp is written by Pail. The two endpoints check the text's limits without evaluating its durations.

**Tests.** `TestAStaleHistogramIsCountedAsAHistogramWritten`, `TestStaleHistogramsAreCountedAsSentAlsoAfterALimit`, `TestAnExemplarOfAnyTimeIsValidJSON` and `TestAQueryWithStepHasExemplarsAndAFormat`.

**Cost.** None.
