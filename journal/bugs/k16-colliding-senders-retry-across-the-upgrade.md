# K16, E2: colliding senders that retry across the upgrade count twice

Status: fixed

**Found by** the witness.

**How it showed.** Across the upgrade from b2bf69e, a sum of rates was 203 for 103.

**Cause.** The old build stored the points without a source. The retries got their senders' labels, and so stood beside them.

**Fix.** A point without a source is left out if an OTLP sender of the series has one with its time and value. The witness's probe crosses the upgrade again. What the old build mixed, and nobody sent again, stays mixed.

**Test.** `TestCollidingSendersThatRetryAcrossTheUpgradeCountOnce`.

**Cost.** None was seen.
