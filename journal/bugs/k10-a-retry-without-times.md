# K10: a retried log write with neither times nor a key counts twice

Status: limit

**Found by** reading the manual, which admitted it. A model that tested the core showed it on a real node (core-10).

**How it shows.** A client times out, sends the same bytes again, and the line shows once for each try.

**Cause.** Such a write gets a new id and the time of its arrival.

**Why no fix is possible.** These two histories give a node the same bytes, on the same connections, at the same times:

1. A program logs "paid" once. The reply is lost, and it sends the request again.
2. A program logs "paid". The reply is lost, and it gives up. Then it logs "paid" for the next customer.

The first needs one line and the second two. Pail keeps both, since to drop one would lose an acknowledged line in the second. A time or an `Idempotency-Key` tells them apart.

The reply to such a write says so, and `pail_untimed_writes_total` counts it.

**Tests.** `TestBugARetryWithNeitherTimesNorAKeyCountsOnce` in internal/logs is marked. `TestPushedLinesAreReadBackOnce` in internal/api/loki has the warning.
