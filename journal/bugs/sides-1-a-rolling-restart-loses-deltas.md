# sides-1: a rolling restart of a pair that relays deltas loses some

Status: limit

**Found by** a model that tested the fix of [MET-26](met-26-a-pair-loses-deltas-at-a-failover.md). 872a33df has it too.

**How it showed.** One server was down, and then the other. `increase` was too low in 3 of 204 histories.

**Cause.** Sparse deltas looked like those of a server that scrapes less often, and gave way to the other's. And a delta is left out if the other server has one of the same time, or one that overlaps it and that its own server lacks.

**Fix.** No delta gives way to a quicker server where both have relayed the same ones.

**What is left.** Several workers with equal resources lose a delta if each server has missed another's in one interval. That is 2 of those 204 histories.
It is far more if a balancer gives each export to only one of the two. Give such collectors no replica label.

**Why no fix is possible.** For one interval, a has a delta of 1 and b one of 2. If each relayed another worker's, `increase` must have 3. If both count one target, and b read it a moment later, it must have 1. The points are the same.
That covers deltas with the same end. For those that only overlap, going by the copies around them was weighed, and not built. Copies show that the pair relays, but not whether an overlapping delta is another worker's, or covers the same events. To count it would be a guess, which could bring [sides-2](sides-2-a-delta-over-failed-scrapes-counts-twice.md) back.
Nor does the argument cover one sender whose deltas each take one way, which is [sides-5](sides-5-deltas-through-either-server.md).

**What Pail says.** The answer warns if the servers have different deltas for one interval, or if a pair that relays leaves one out for an overlap.

**Test.** `TestSparseDeltasOutlastARollingRestartOfThePairThatRelaysThem`. The rest is `TestBugEachServerOfAPairBringsAnotherWorkersDelta`.

**Cost.** None.
