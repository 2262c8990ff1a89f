# CHK-4: a write of a tenant with a series limit was refused only after the client's 20 s

Status: fixed

**Found by** the outside check of the promises, with seed 404 at 368b417.

**How it showed.** In an outage of the bucket, the witness (seed 404, `-across -zones 3`) saw nine writes get 503 after 20 s. That breaks P34, as PRO-7 did.

**Cause.** The write waited for its tenant's series to be read, by the keeper and then by its own node. The deadline that PRO-7 had added began only after that.

**Fix.** That deadline has moved to the API, and covers all that follows decoding.

**Test.** lab/sim `TestAWriteThatWaitsForItsSeriesLimitIsRefusedInTime`. Without the fix it fails where the series are read after 9 s and the commit then hangs.
It does not bring about the two waits of 10 s in a row.

**Cost.** Such a write has less time for its commit if its series were slow to read.
