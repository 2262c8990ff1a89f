# CHK-8: a tenant gets a second burst when all nodes restart

Status: limit

**Found by** the outside check of the promises, in its runs with seeds 502, 511 and 503.

**How it showed.** In the witness's runs a tenant got up to 5,100 rows where about 4,250 are allowed, across a kill of all nodes and during a rolling upgrade. The witness holds the rate to its promise only while nothing fails.

**Cause.** How much of its 5 s a tenant has used is known only to its keeper and to the nodes that it wrote through. When all of those go, the next keeper allows the 5 s anew.

The next keeper was also told of 5 s at most. So each change of keeper forgave the rest of a write that was larger than that.

**Fix.** The node that took such a write tells the next keeper of all of it, less what it has given back, and at the higher of the old and the new rate.

**What is left.** A restart of all nodes, and a write through another node before that one has told.

**Attempt.** A node took the 5 s for used when it started. The marked test then passed, but tenants that were within their rate got 429 from every new keeper, and five tests of the rate failed.
Counting through the bucket passed it too, and failed as [CHK-11](chk-11-each-side-of-a-partition-allows-the-rate.md) tells.

**Tests.** cluster `TestTheNextKeeperKnowsOfAWriteThatWasLargerThanTheBurst`, which was marked, and `TestTheNextKeeperHoldsNoDebtThatTheLastHadForgiven`. The rest is lab/sim `TestBugARateHoldsAcrossARestartOfAllNodes`.

**Cost.** None.

**Meanwhile.** Do not bill by the limit.
