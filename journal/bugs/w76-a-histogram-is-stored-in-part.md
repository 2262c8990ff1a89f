# W76: at the series limit a classic histogram is stored in part

Status: limit

**Found by** reading the manual, which admitted it.

**How it shows.** A tenant has room for three series, and a new histogram has six. Three are stored, so its quantiles are wrong or absent. The sender is told of the others.

**Cause.** Each bucket is a series, and takes its place by itself.

**Fix.** The new parts of a histogram that one write brings get their places together or not at all, in every protocol.

**What is left.** Remote write may send a histogram's buckets in different requests.

**Why no fix is possible.** A tenant has room for three series, and a request brings `wait_sum`, `wait_count` and the bucket `+Inf`.
If that is the whole histogram, it fits, and P97 wants it stored. If three more buckets follow in another request, it must be refused. The first request is the same, and is answered before the second is sent.

**Test.** `TestAtTheSeriesLimitAHistogramIsStoredWholeOrNotAtAll` in cmd/pail. The rest is `TestBugAHistogramInTwoWritesIsStoredWholeOrNotAtAll`.

**Cost.** A byte for each series on the way to the keeper. A few places below the limit may stay free.
