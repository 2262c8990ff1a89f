# CHK-11: each side of a partition allows a tenant its whole rate

Status: open

**Found by** whom was not recorded.

**How it shows.** Two nodes that could not reach each other took 13,000 rows in a minute, where P96 allows 6,550. Nothing is lost, and no answer is wrong.

**Cause.** A node that cannot reach a tenant's keeper turns to the next one, and at last to itself. Each judge allows the whole rate.

**Why it is not fixed.** A node cannot tell a keeper that is dead from one that others still reach. With what it has heard, it can do one of three things:

- Refuse. Then a side without the keeper takes none of the tenant's writes, where P51 says that each side goes on.
- Allow a share. One sender on one of 200 nodes would then get a two-hundredth of its rate, and a share among the reachable nodes alone is the whole rate again.
- Count through the bucket, which both sides still reach. That would keep the promise. But every judge would have to take its rows from an object with a conditional put,
  at all times, since a keeper does not know that another has begun. That is a new protocol on the write path, and a stall of the bucket would refuse tenants within their rate. It was not built.

**Test.** cluster `TestBugARateHoldsWhileNodesCannotReachEachOther`.

**Meanwhile.** Do not bill by the limit. Each node's own limits still protect it.
