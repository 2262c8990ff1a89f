# MET-12: two odd inputs made a query panic, and get 500

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** `vector(1)[1m:0.0001]` divided by zero. `sum(h)` over buckets 2^31 apart indexed out of range.

**Cause.** Any step of a subquery was taken, and any index of a bucket.

**Fix.** A subquery's step under a millisecond gets 400. A write rejects a histogram with an index beyond ±2^20, where the buckets of all floats lie within ±275,000.
In one that is stored already, the counts beyond that bound are read as in the bucket at the bound.

**Tests.** `TestASubqueryStepUnderAMillisecondIsNoPanic`, `TestBucketsThatAreFarApartDoNotPanicAQuery` and `TestAStoredHistogramThatAWriteWouldRefuseIsReadWithAllItsCounts`.

**Cost.** None.
