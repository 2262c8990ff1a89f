# MET-14: remote read for a rate does not give the stored samples

Status: open

**Found by** the review of the fix for [clients-16](clients-16-remote-read-of-counters.md), which caused it.

**How it showed.** With the hint `rate`, `increase`, `irate` or `resets`, deltas come as a running total, and a pair's counter is shifted and interpolated at a failover. P135 promises exactly the stored samples.

**Cause.** The reader takes what it gets for one counter. From the stored samples its rate is 0 for deltas, and a thousand times too high for a pair's own counters, against P116 and P117.

**Fix.** None keeps all three promises, since the protocol can mark neither a delta nor a failover. The right rate was chosen. A read without such a hint is not affected.

**Test.** `TestBugRemoteReadForARateGivesTheStoredSamples`.

**Cost.** None.
