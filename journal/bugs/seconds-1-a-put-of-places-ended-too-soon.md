# seconds-1: on `file://`, new series could be refused for good after a keeper was killed

Status: fixed

**Found by** a model that tested the fixes of K48 and places-4, which together caused it.

**How it showed.** Every write with a new series got 503.

**Cause.** A node that had been fenced twice waited 16 s for the dead keeper's claim on the key. A put of places ended after 10 s, and the next began the wait anew.

**Fix.** Such a put may take 10 minutes. The claims have since been undone too.

**Test.** internal/access/quota: `TestAPutOfPlacesThatTakesLongerThanAnyWriteWaitsIsFinished`.

**Cost.** None.
