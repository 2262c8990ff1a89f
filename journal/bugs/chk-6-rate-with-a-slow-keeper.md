# CHK-6: a tenant could pass its rate while the node that keeps its count was slow

Status: fixed

**Found by** the outside check of the promises, with seed 401 at 004ea47.

**How it showed.** In the witness's seed 401 at 004ea47, on saturated cores and with no fault, a tenant got 4,400 rows where P96 allows 4,256. Whether a call was late then was not recorded.
In the simulation, with three nodes whose calls take a second, it got 5,750 where 2,050 are allowed.

**Cause.** If the keeper was 300 ms late, a node judged by itself, and allowed the whole rate. Two more causes had the same effect. Each new keeper allowed a whole burst anew.
And in an upgrade from c82c954, nodes of the two builds did not know each other's call, so each judged by itself.

**Fix.** The call is no longer hedged. A write waits for its keeper, though that be suspect. If the keeper is dead or cannot judge, every node turns to the same next one.
A keeper says with each grant how much of the burst is used, and a node tells that to the next keeper. A write with no series to judge falls back on the earlier build's call, and that call is served again.

**Tests.** lab/sim `TestARateHoldsWhileItsKeeperIsSlow` and `TestTheNextKeeperAllowsNoSecondBurst`, and cluster `TestARateHoldsUnderAKeeperOfAnEarlierBuild`, all seen to fail without the fix.
lab/sim `TestATenantAtItsRateIsRefusedNothingWhateverBefallsItsKeeper` and cluster `TestKeepersThatAnswerOnlyPingsDoNotStopWrites` hold the other side.

**Cost.** Only a tenant that has a limit pays. Its writes take as much longer as its keeper is slow, and 5 s at most. A frozen keeper holds them for about 3 s, once on each node, where it was 0.3 s.
The call about quotas and its reply each gain a number.

**Related.** Nodes that cannot reach each other count apart ([CHK-11](chk-11-each-side-of-a-partition-allows-the-rate.md)), and a new keeper may not hear of all that was used ([CHK-8](chk-8-a-second-burst-after-a-restart.md)).
A node of an earlier build has this bug until it is upgraded: it judges by itself if its keeper is 300 ms late.

**Tried against the fix.** In the simulation the keeper was paused, deaf, mute, held, drained, or without the bucket. A steady tenant had every write acknowledged, within 3.3 s, and a tenant without limits was not slowed.

- While two judges took turns, each trip between them added to the tenant's debt, until one under its rate was refused. A grant that follows another judge's is now dated from the question.
  cluster `TestATenantUnderItsRateKeepsItsBurstWhileJudgesTakeTurns` was seen to fail without that.
- A keeper that could not read a tenant's series counted its logs, and the next one its metrics: 13,000 rows where 6,550 are allowed. Such a keeper is now asked again about the rows alone, and the next one only about the series.
  That takes one more round trip, and a keeper of 6aee70d cannot be given back the rows of refused series, so there they use up the rate. cluster `TestARateHoldsOverAllSignalsWhileItsKeeperCannotJudgeSeries` was seen to fail without it.
- Two more costs showed. Writes that waited for a frozen keeper count from when they are judged: a tenant at 90% of its rate, in batches 4 s apart, got 429 for 3 writes of 48.
  And a keeper whose bucket hangs before it has read a tenant's series holds each of that tenant's writes of metrics for 3 s, for as long as that lasts.
  Neither breaks a promise: P96 is an upper bound, P9 lets a fault cost time, and P35 allows a refusal within a minute of one.
- In an upgrade, a new keeper refused the old nodes' call if it had series, so each of them allowed a tenant with both limits its whole rate: 19,500 rows where 6,550 are allowed.
  The keeper now judges those series too, in the earlier build's object, and counts all rows together. That costs it a second set of the tenant's series while old nodes write.
  cluster `TestARateHoldsOverBothBuildsForATenantWithASeriesLimit` was seen to fail without it. `TestAKeeperJudgesTheSeriesOfAnEarlierBuild` holds the other side. Both play the old node's part with its call.
  With two real nodes of c82c954 and two new ones, each of eight such tenants got 2,450 rows where 2,554 are allowed, and its established series were taken.
