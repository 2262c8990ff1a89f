# series-3: a keeper that gets the count back gives the same places again

Status: fixed

**Found by** a model that tested the fixes to metrics.

**How it showed.** A new node kept a tenant's count for some seconds, and stopped. The tenant then stored 1,500 series under a limit of 1,000.

**Cause.** The first keeper still had its own copy, and read the bucket only every 30 s.

**Fix.** A keeper reads both objects before it gives a place.

**Test.** internal/access/quota: `TestAKeeperThatGetsTheCountBackKnowsThePlacesGivenMeanwhile`.

**Cost.** Two conditional gets for a write with new series, which writes at the same time share.
