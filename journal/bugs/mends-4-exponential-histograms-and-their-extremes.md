# mends-4: exponential delta histograms that differ only in their extremes count once

Status: open

**Found by** a model that tested the fixes to metrics.

**How it showed.** Two points of one interval differed only in their minimum and maximum. Their 4 calls counted as 2, with no warning. 872a33df does the same.

**Cause.** The extremes are not stored, so the second point looks like a retry. The fingerprint of [senders-3](senders-3-delta-histograms-lose-their-equal-parts.md) covers only classic histograms.

**Fix.** There was no time to try one. It needs a change to the decoder.

**Test.** `TestBugExponentialHistogramsThatDifferOnlyInTheirExtremesCountOnce` in lab/bugs.
