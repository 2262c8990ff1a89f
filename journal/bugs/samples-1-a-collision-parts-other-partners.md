# samples-1: two scopes that collide in one pod empty other pods' ratios

Status: fixed

**Found by** a model that tested the fixes to metrics. No release had it.

**How it showed.** `used / most` came from two scopes. A third scope with `used` in one pod emptied it for all.

**Cause.** The fix of senders-2 labelled a scope's series in the whole job, and their partners of another scope stayed without.

**Fix.** The label is given within one instance. It is withdrawn if any selector finds that instance without it, and the query then answers as 872a33df did.

**Test.** `TestACollisionPartsNoSeriesFromItsPartnerOfAnotherScope`.

**Cost.** Such a query is evaluated once more.
