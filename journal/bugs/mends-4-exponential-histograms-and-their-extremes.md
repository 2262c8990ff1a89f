# mends-4: exponential delta histograms that differ only in their extremes count once

Status: fixed

**Found by** a model that tested the fixes to metrics.

**How it showed.** Two points of one interval differed only in their minimum and maximum. Their 4 calls counted as 2, with no warning. 872a33df does the same.

**Cause.** The extremes are not stored, so the second point looks like a retry. The fingerprint of [senders-3](senders-3-delta-histograms-lose-their-equal-parts.md) covers only classic histograms.

**Fix.** A point with extremes gets a fingerprint of those. It is an empty histogram, which adds nothing on a node of 872a33df.

**Test.** `TestAnExponentialDeltaCountsOnceForEachOfItsExtremes`.

**Cost.** Such a point is stored with a second, small one.
