# MET-1: a sum of native histograms moved counts into the wrong bucket, or got 500

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** 99 observations between 1 and 2, and one between 64 and 128, had a median of 90.5.

**Cause.** Prometheus's addition takes a first span of length 0 for a bucket. Its OTLP translator makes such a span when a point begins with empty buckets.

**Fix.** Every histogram that the engine reads passes `series.MendHistogram`, which leaves out empty spans. So what is stored already is mended too.

**Tests.** `TestASumOfHistogramsKeepsCountsInTheirBuckets`, `TestAnEmptyHistogramCanBeAddedTo` and `TestSumsOfHistogramsAreThoseOfAPlainModel` fail without the fix. The last compares six
kinds of sum with a map of buckets that shares no code with Prometheus, on random spans, schemas and zero thresholds, and on random OTLP points. It passed 60,000 cases.

**Cost.** One more pass over the spans of each histogram that is read.
