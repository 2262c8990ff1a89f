# PQL-2: adding histograms of different schemas and zero thresholds counted observations twice

Status: fixed

**Found by** whom was not recorded.

**How it showed.** One histogram had schema -1 and a zero threshold of 2. Another had schema 0, and 10 observations between 1 and 2. Their sum had a count of 11, with 11 in the zero bucket and 10 more between 1 and 4.

**Cause.** Prometheus's addition counts the finer histogram's low buckets into the zero bucket. It then makes that histogram coarser, and leaves out only the coarse buckets that lie wholly inside the zero bucket.

**Fix.** Pail widens the zero buckets before the engine adds (`query/zeros.go`). A function over time does so for its window. A query with `sum`, `avg`, `+` or `-` notices when it reads histograms
for which it may matter. It then starts again without shortcuts, and aligns each group or pair of operands.

**Test.** `TestAddingHistogramsCountsNothingTwice` fails without the fix. It checks on random histograms that the buckets of twelve kinds of result add up to their count, and passed 2,000 cases.

**Cost.** A query that adds series whose schemas and thresholds both differ, with buckets below the widest threshold, is evaluated twice, the second time from the samples. In a `group_left`,
a histogram on the right is widened to the widest of those that it meets.

**Tried against the fix.** Fifteen kinds of sum over several thousand random sets of histograms, with odd thresholds and buckets at both ends of the floats, kept their counts.
Histograms whose zero threshold is the largest float or infinite, and which have buckets at or beyond that, did not. A write now rejects such a row, and any with an infinite threshold, with a reason.
One that is already stored is read with all its counts in the zero bucket, and the largest float as its threshold (`TestAStoredHistogramWhoseZeroBucketHoldsEveryFloatIsAddedWithAllItsCounts`).
Buckets inside a smaller zero bucket of their own histogram are PQL-5, and the order of aligned series is PQL-4.
Two things broke. Every query that started again was aligned, which loses the order of series, so `limitk` over a sum picked other series at each request. Now only those that need it are.
And a query that started again paid twice for its results, and could get 422 for it. `TestAQueryThatStartsAgainPicksTheSeriesThatTheEngineDoes` and `TestAQueryThatStartsAgainPaysOnceForItsResults` show both.
