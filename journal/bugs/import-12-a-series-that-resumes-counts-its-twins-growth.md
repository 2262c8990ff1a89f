# import-12: an imported series that resumes after its twin counts the twin's growth again

Status: limit

**Found by** a model that tested the fixes of the import, the client and the page. **Weight** 2. **Breaks** P143.

**How it showed.** A sender without an instance id writes 40 minutes to Prometheus. Pail has minutes 3 to 24, and 35 to 39. After the import, `sum(increase(orders_total[39m]))` is 4,543, not 2,340.
It showed in 2 of 2 runs on a72051f5, and on 872a33df. The control, with an instance id, passes.

**Cause.** `yieldsToTwin` in internal/history/sender.go lets the source's series go on after a gap of five minutes. Its counter then leaps by all that the twin has counted in between.

**Attempt.** a7878d3a wrote such samples into the twin's own series, and this case passes on it. But the source does not say which pod a sample came from, so that [spoiled another pod's series](import-4-an-import-spoils-another-pods-series.md) in any rolling update.
Leaving the gap empty gives the right `increase`, and loses its samples.

A join at reading was built too: a series without an instance gave its samples to a twin that has some on both sides, and yielded where the twin has the same time. This case and import-13 passed.
But labels cannot say that two series are twins. A separate series of that name and job was joined as well, and an `increase` of 1,830 became 29 million. A graph's step was 300 where the instant query gave 211, since a gap can be longer than any margin.
And the two lie in different shards, so no aggregation could be left to those. Marking the series at the import would confine that, but not the step, nor the rolling update, in which the source's series holds two pods.

**What Pail does.** An import takes nothing of a series from its twin's first sample on, however long ago that was. Nothing counts twice, and the twin's gaps stay empty. If that leaves out samples that Pail lacks, the command exits non-zero, with their count and the `--to` that avoids them.

**Test.** `TestAnImportedSeriesDoesNotResumeAfterItsTwin` in lab/bugs.
