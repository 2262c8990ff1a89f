# CHK-6: a tenant can pass its rate while the node that keeps its count is slow

Status: open

**How it showed.** In the witness's seed 401 at 004ea47, on saturated cores and with no fault, a tenant got 4,400 rows where P96 allows 4,256. Whether a call was late then was not recorded.
In the simulation, with three nodes whose calls take a second, it gets 5,750 where 2,050 are allowed.

**Cause.** If the keeper is 300 ms late, a node judges by itself, and allows the whole rate. docs/security.md has always said so, and P96 leaves that out.

**Way out, not tried.** Wait for a keeper that is alive, or have it lend each node a part of the rate beforehand. Waiting would refuse a limited tenant's writes for as long as its keeper is slow.

**Test.** lab/sim `TestBugARateHoldsWhileItsKeeperIsSlow`. Meanwhile, do not bill by the limit.
