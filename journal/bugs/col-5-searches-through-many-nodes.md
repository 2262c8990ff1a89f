# COL-5: searches that came through many nodes were not refused in an overload, and most timed out

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** Two query nodes could answer 1,200 searches, and got 2,400 through 30 nodes for 20 tenants. 386 were answered and 1,774 timed out.

**Cause.** Only the node that a client called held reads back, and it always lets in one for each tenant and route. The query node shared its cores among all of them.

**Fix** (sched/scans.go). A query node that has had eight long reads for each core for 3 s gives out places. A new long read waits up to 2 s for one, and then gets 429.
The tenant with fewest goes first, and of its reads the newest. In the same test 1,190 are answered and none times out.

**Tests.** `TestReadsThroughManyNodesAreServedAtCapacity` (lab/sim, large), and internal/sched/scans_test.go.

**Cost.** A scan carries the id of its read, in a new field that older nodes ignore. While a tenant keeps that many long reads on one node, its further long reads may get 429,
where they would have shared the cores.

**Tried, and failed.** To hold back every new scan of a tenant and signal while others of them wait. Short reads then waited behind long ones, and a cluster of 48 that lost a third
took 30 s to recover, where 20 are allowed. Now scans are held back before they begin only if none of their kind has lately been short.
Without holding any back, a third of the capacity goes to the beginnings of scans that are then refused. That is still so for a mix of short and long ones.

**Not taken.** A plain bound on long scans passes the test too. But it would refuse most panels of a dashboard, a read of many shards for its own number, and reads that only wait for the bucket.
So the scans of a read count as one, a burst is let in whole, and only reads that want a core count.
