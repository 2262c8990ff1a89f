# MET-2: one histogram made `sum(h)` spin a core until the node was restarted

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** After a histogram with a zero threshold of NaN was written, every `sum(h)` kept a core for ever.

**Cause.** Prometheus's `Validate` lets NaN pass, and its addition widens zero buckets until two thresholds are equal.

**Fix.** A write rejects a histogram whose threshold is NaN or negative. One that is stored already is read with a threshold of 0.

**Tests.** `TestAZeroThresholdOfNaNDoesNotHangAQuery` and `TestAStoredHistogramThatAWriteWouldRefuseIsReadWithAllItsCounts`.

**Cost.** None.
