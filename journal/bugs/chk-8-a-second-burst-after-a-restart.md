# CHK-8: a tenant gets a second burst when all nodes restart

Status: open

**How it showed.** In the witness's runs a tenant got up to 5,100 rows where about 4,250 are allowed, across a kill of all nodes and during a rolling upgrade. The witness holds the rate to its promise only while nothing fails.

**Cause.** How much of its 5 s a tenant has used is known only to its keeper and to the nodes that it wrote through. When all of those go, the next keeper allows the 5 s anew.

**Not tried.** To have a new node take the 5 s for used. That would refuse tenants that are within their rate after every restart.

**Test.** lab/sim: TestBugARateHoldsAcrossARestartOfAllNodes.

**Meanwhile.** Do not bill by the limit.
