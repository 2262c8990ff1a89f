# Why full nodes answered 140 reads a second where they could answer 190

## The problem

`TestLargeWhenEveryNodeIsFullReadsGoOnAtCapacityThoughClientsRetry` [failed now and then](gate.md#the-test-of-full-nodes-fails-now-and-then-in-two-ways), since its backlog outlasted the excess by over 35 s.
The guess was that the doors let in too little. That was wrong. A log of every scan and of every door showed that the nodes of each shard with waiting clients were full, while other nodes were half idle.

Two of the six shards are twice as wide as the rest, and a door gives each shard about the same. So the backlog ends on the few nodes of the wide ones, and how soon depends on the placement. Two faults made that too late.

1. **A tenth of all scans were done twice.** A scan is hedged when its sign of work is later than 92% of the recent ones, so some always are. The sign then came a moment later, and both ran to their end.
   Only replicas that refuse scans refuse a hedge, and the doors keep long scans below that. There were 3,725 whole scans for 3,401 reads.
2. **The first second of the load shuffled the shards.** Nodes report at different moments. Those that had yet to report the load seemed idle, and got up to four shards at once.
   Then all had refused scans, so nothing could be moved back. In some runs two nodes were half idle during the excess itself, which failed the test's first assertion.

## What each change gains

Each run has its own secret and placement. "Last" is the slowest read that was due 35 to 40 s after the excess, which must be under 5 s. The worst 5 s of the excess must have over 760 answers.

| Build | Runs | Failed | Answered a second in the excess, median | The worst 5 s of any run | Last, the worst, s |
|---|---|---|---|---|---|
| As it was | 96 | 10 | 167 | 718 | 6.5 |
| Any replica with three scans fewer is preferred. Not kept | 30 | 1 | 167 | 776 | 6.5 |
| No scan is hedged before 320 ms, to bound the gain. Not kept | 30 | 0 | 181 | 782 | 3.9 |
| **A hedge is called off if the late scan is the first to say that it runs** | 96 | 3 | 180 | 736 | 5.1 |
| And while the reported CPU surges, shards move only to even out their numbers. Not kept | 96 | 1 | 181 | 872 | 5.2 |
| **And while it surges, they move only to a node that has none, or from a weak one** | 96 | 0 | 180 | 863 | 2.2 |
| The same, as it landed | 96 | 0 | 180 | 867 | 3.1 |

The cores allow about 190 a second, of which the refusals take 8. The second change was not run without the first. The test of a new store passed five of five runs, before and after.

A hedge that says first that it runs goes on, so a slow or silent node is passed as before. One that was called off is sent again if the scan fails or gets stuck. Writes keep their hedges, since their receipts take far longer than a scan's sign.

The CPU surges while all replicas together report an eighth more than they did a second or two before. After a step from idleness, that lasts about ten seconds.

**Third replicas do not wait for it,** though they are misled in the same way. With that, the hot rules of `TestAHotServiceWithASlowOwnerSlowsOnlyItselfAndNotForLong` had a p99 of 1.4 s in one run.
Without it, ten runs had 153 to 392 ms, and ten of the old build 174 to 389.

## What is left

- A node whose long scans are strained refuses none, so it does not count as full. One that refused many a minute ago still does. So idle nodes seldom take over the end of a backlog.
  A second, shorter measure of strain would mend that, but each flush might then add replicas. It was not tried.
- [Cheap reads](overload-stays.md#when-every-node-is-full) have another cause, the price of their refusals. They end before their sign is due, so these changes should not help them. They were not run again.
