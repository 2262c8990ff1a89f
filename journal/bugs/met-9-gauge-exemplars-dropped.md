# MET-9: the exemplars of an OTLP gauge were acknowledged and dropped

Status: fixed

**How it showed.** A gauge's point with an exemplar gave no exemplar and no rejection.

**Cause.** Prometheus's translator does not read a gauge's exemplars.

**Fix.** The decoder has the translator read them on a sum that is not stored, and adds them to the gauge's series.

**Tests.** `TestAGaugesExemplarIsStoredOrReported` and `TestEachGaugePointKeepsItsOwnExemplars` fail without the fix.

**Cost.** A second call of the translator for a gauge's point that has exemplars.
