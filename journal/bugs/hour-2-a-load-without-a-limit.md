# hour-2: while the bucket hung, a metric's first graph waited for its whole timeout

Status: fixed

**Found by** a model that tested the cache of the last hour on real nodes.

**How it showed.** With the bucket paused, five `any` reads of 50 minutes of unqueried metrics got only "context deadline exceeded", after 120 s. Reads of older blocks got 503 after 22 to 42 s, and named the bucket.

**Cause.** Such scans wait for the load of the hour until it ends or fails. Its calls had no time limit, so it did neither.

**Fix.** The load has the limit of other background jobs. After it the scans read the blocks themselves, and say why they cannot. The same reads got that after 40 to 42 s.

**Test.** `TestLoadingOlderRowsFailsWhenTheBucketDoesNotAnswer`.

**Cost.** A load in which one call takes over 20 s begins again, but for the names that it has finished.
