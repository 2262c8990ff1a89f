# W76: at the series limit a classic histogram is stored in part

Status: open

**Found by** reading the manual, which admitted it.

**How it shows.** A tenant has room for three series, and a new histogram has six. Three are stored, so its quantiles are wrong or absent. The sender is told of the others.

**Cause.** Each bucket is a series, and takes its place by itself.

**Fix.** None was tried. Remote write may send a histogram's buckets in different requests, so nothing there says how many belong together.

**Test.** `TestBugAtTheSeriesLimitAHistogramIsStoredWholeOrNotAtAll` in cmd/pail.
