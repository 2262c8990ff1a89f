# senders-3, series-8: two different delta histograms of one interval lose the parts in which they agree

Status: fixed

**Found by** a model that tested senders and connectors.

**How it showed.** Two points of one series and interval had three observations each, and `increase` of their count was 3.

**Cause.** A point is stored as a series for each part. Equal parts of unequal points look like a retry.

**Fix.** Beside each part that is not zero, the decoder stores a fingerprint of the whole point, with its minimum and maximum. A part counts once for each distinct fingerprint, and at least once.
A fingerprint is a delta of zero, so older builds answer as before, and the part itself has the bytes that it had. With the hash inside the part, an older node would have counted a retry across the upgrade twice.
Points that are equal in all their parts are [K12](k12-equal-deltas-of-two-processes.md).

**Test.** `TestEqualPartsOfDifferentDeltaHistogramsBothCount`, `TestDeltaHistogramsThatDifferOnlyInTheirExtremesBothCount` and `TestEachDistinctDeltaHistogramCountsOnceInAnyBatches`.

**Cost.** Classic histograms with delta temporality store up to twice the points, and each new one has 8 bytes that do not compress. Rate limits and usage do not count them, but counts of stored rows do.
