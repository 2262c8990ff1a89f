# MET-14: remote read for a rate does not give the stored samples

Status: limit

**Found by** the review of the fix for [clients-16](clients-16-remote-read-of-counters.md), which caused it.

**How it showed.** With the hint `rate`, `increase`, `irate` or `resets`, deltas come as a running total, and a pair's counter is shifted and interpolated at a failover. P135 promises exactly the stored samples.

**Cause.** The reader takes what it gets for one counter. From the stored samples its rate is 0 for deltas, and a thousand times too high for a pair's own counters, against P116 and P117.

**Fix.** Remote read no longer evens out the samples around a failover. So for a counter that both servers scrape, with clocks that agree, it gives only stored samples.
The reader's own `rate` can then dip at a failover, as it did at 872a33df.

**What is left.** Deltas still come as a running total, and unrelated counters of two servers are still shifted.

**Why no fix is possible.** P135 conflicts with P116 and P117. The stored samples of steady deltas are 2, 2, 2, and the reader's `rate` of those is 0. Those of two servers' own counters leap from 5,000 to 900,000 at a failover.
The protocol can mark neither a delta nor a failover, so any reply with a right rate has other samples than the stored ones.

**Why its cause is not undone.** The old bug is worse. With the stored samples, a Prometheus that reads from Pail answers 0 for steady deltas and 1,757 for 1 at a failover, with no warning, and its rules go by that.
It sends such a hint only for samples that go into that function, so its users see the right rate and never the changed samples. A read without the hint gets the stored ones.

**Test.** `TestRemoteReadForARateGivesOnlyStoredSamplesOfASharedCounter`. The rest is `TestBugRemoteReadForARateGivesTheStoredSamples`.

**Cost.** None.
