# MET-9: the exemplars of an OTLP gauge were acknowledged and dropped

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A gauge's point with an exemplar gave no exemplar and no rejection.

**Cause.** Prometheus's translator does not read a gauge's exemplars.

**Fix.** The decoder has the translator read them on a sum that is not stored, and adds them to the gauge's series.

**Tests.** `TestAGaugesExemplarIsStoredOrReported` and `TestEachGaugePointKeepsItsOwnExemplars` fail without the fix.

**Cost.** A second call of the translator for a gauge's point that has exemplars.

**Tried against the fix.** 20,000 random gauges, sums and histograms of both kinds, some without a value, with exemplars that had no value, NaN, infinity, or odd and long attributes. The samples were those without exemplars, a point counted at most once as rejected, and when it did not, every exemplar was stored.
