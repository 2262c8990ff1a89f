# senders-3: two different delta histograms of one interval lose the parts in which they agree

Status: open

**Found by** a model that tested senders and connectors.

**How it showed.** Two points of one series and interval had three observations each, and `increase` of their count was 3.

**Cause.** A point is stored as a series for each part. Equal parts of unequal points look like a retry.

**Fix.** None was built. Each part would need a hash of its whole point, which changes what identifies a write, so older nodes would count a retry twice. Reading cannot tell, since the parts lie in different shards.

**Test.** `TestBugEqualPartsOfDifferentDeltaHistogramsBothCount`.

**Cost.** None.
