# places-2: a keeper that had lost the bucket refused its own clients' new series

Status: fixed

**Found by** a model that tested the fix of [K7](k7-established-series-are-refused-as-new.md), which caused it.

**How it showed.** One of three nodes could reach its peers and not the bucket. For the tenants that it kept, each write to it with a new series got 503 after 15 s.

**Cause.** A node gave another keeper 3 s and then asked the next, but gave its own ledger all of the write's time.

**Fix.** It takes its own place in the line like any other.

**Test.** lab/sim: `TestANodeThatHasLostOnlyTheBucketTakesNewSeriesThoughItIsTheirKeeper`.

**Cost.** Such writes take 3 s longer while the fault lasts.
