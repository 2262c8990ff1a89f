# CHK-8: a tenant gets a second burst when all nodes restart

Status: open

**Found by** the outside check of the promises, in its runs with seeds 502, 511 and 503.

**How it showed.** In the witness's runs a tenant got up to 5,100 rows where about 4,250 are allowed, across a kill of all nodes and during a rolling upgrade. The witness holds the rate to its promise only while nothing fails.

**Cause.** How much of its 5 s a tenant has used is known only to its keeper and to the nodes that it wrote through. When all of those go, the next keeper allows the 5 s anew.

The next keeper is also told of 5 s at most. So each change of keeper forgives the rest of a write that was larger than that.

**Tried.** A node took the 5 s for used when it started. The first test then passed, but tenants that were within their rate got 429 from every new keeper, and five tests of the rate failed.
To tell the next keeper of more than 5 s was not tried. Those rows may since have been given back, or the rate raised, and the tenant would then be shut out for as long as the old debt lasts.

**Tests.** lab/sim `TestBugARateHoldsAcrossARestartOfAllNodes`, and cluster `TestBugTheNextKeeperKnowsOfAWriteThatWasLargerThanTheBurst`.

**Meanwhile.** Do not bill by the limit.
