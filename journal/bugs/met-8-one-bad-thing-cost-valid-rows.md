# MET-8: one bad thing in an OTLP request cost valid rows, or was miscounted

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** One bad point got a batch of 8,192 refused with 413. An exemplar without a value cost a histogram its buckets. A resource attribute named `环境` got 100 stored points reported as rejected.

**Cause.** After any error the decoder translated the request again, with the whole resource and its `target_info` for every point.

**Fix.** There is one path now, a point at a time. The translator sees only the attributes that identify a resource, and `target_info` is made once. Exemplars without a
value are removed first. A point counts once as rejected, however many rows it loses. A metric's metadata is added once, so a long help text no longer counts for every sample.

**Tests.** `TestOneBadPointDoesNotCostItsOTLPBatch`, `TestABadExemplarDoesNotCostItsOTLPPoint`, `TestStoredOTLPPointsAreNotReportedAsRejected` and `TestALongHelpTextCostsALargeBatchOneRow` fail without the fix.

**Cost.** That of [MET-7](met-7-otlp-could-not-be-stopped.md).

**Tried against the fix.** 20,000 random gauges, sums and histograms of both kinds, some without a value, with exemplars that had no value, NaN, infinity, or odd and long attributes. The samples were those without exemplars, a point counted at most once as rejected, and when it did not, every exemplar was stored.
