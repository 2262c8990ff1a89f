# CHK-11: each side of a partition allows a tenant its whole rate

Status: limit

**Found by** whom was not recorded.

**How it shows.** Two nodes that could not reach each other took 13,000 rows in a minute, where P96 allows 6,550. Nothing is lost, and no answer is wrong.

**Cause.** A node that cannot reach a tenant's keeper turns to the next one, and at last to itself. Each judge allows the whole rate.

**The choices.** A node cannot tell a keeper that is dead from one that others still reach. With what it has heard, it can do one of three things:

- Refuse. Then a side without the keeper takes none of the tenant's writes, where P51 says that each side goes on.
- Allow a share. One sender on one of 200 nodes would then get a two-hundredth of its rate, and a share among the reachable nodes alone is the whole rate again.
- Count through the bucket, which both sides still reach. That would keep the promise. But every judge would have to take its rows from an object with a conditional put,
  at all times, since a keeper does not know that another has begun.

**Attempt.** Every grant of rows was a conditional put of the time until which the rate is used up, and the writes that waited shared one. The marked tests of this bug and of [CHK-8](chk-8-a-second-burst-after-a-restart.md) passed.
But tenants within their rate were then refused whenever the bucket faltered. Of 1,200 writes at just under the rate, 61 got 429 after a stall of 8 s, since they were judged together. When one reply in ten was lost, 8 did, since their rows were counted twice.
Prometheus drops what gets 429, so that loses samples, where the bug loses nothing. Each write also waited for one more put, 1,200 a minute for that one tenant, and refused series were not given back. It was not kept.
To judge by a write's arrival, and to name each grant in the object, might mend the two refusals. That was not tried.

The series limit does hold in a partition, in just this way, since only new series need the put: see [K7](k7-established-series-are-refused-as-new.md).

**Test.** cluster `TestBugARateHoldsWhileNodesCannotReachEachOther`.

**Meanwhile.** Do not bill by the limit. Each node's own limits still protect it.
