# PQL-5: a sum leaves out the counts of buckets that lie inside their own histogram's zero bucket

Status: fixed

**Found by** whom was not recorded.

**How it showed.** Three histograms had a zero threshold of 4, and one observation each in the bucket from 1 to 2. Their sum had a count of 3, and buckets that held 1.
Such a histogram contradicts itself, since its zero bucket should hold that observation. What is stored is whole.

**Cause.** Prometheus's addition passes over the buckets below the threshold, and does not count them in the zero bucket. Its validation accepts them.

**Fix.** A selector below any sum, average, `+`, `-` or function that adds a window moves those counts to the zero bucket as it reads each histogram. Other queries return the histogram as it was sent, and nothing is rejected.

**Tests.** `TestASumKeepsTheCountsOfBucketsInsideTheirOwnZeroBucket`. `TestSumsOfHistogramsAreThoseOfAPlainModel` and `TestAddingHistogramsCountsNothingTwice` now draw such histograms too, for eight kinds of sum and thirteen of query,
`rate`, `irate`, `increase`, `delta` and `idelta` among them. All three were seen to fail without the fix.

**Cost.** A look at the first bucket of each side, for every histogram that is added. No format changed.

**Tried against the fix.** It also moved the counts where only a number was added, so `histogram_quantile(0.5, h)` was 2.83 and its `sum` was 0. Now it stops at the `histogram_` functions.
`TestAddingANumberTakenFromAHistogramDoesNotChangeIt` was seen to fail without that.
