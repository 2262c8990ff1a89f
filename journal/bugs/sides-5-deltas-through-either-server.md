# sides-5: deltas that go through only one server of a pair can be lost

Status: fixed

**Found by** a model that tested the fix of [sides-3](sides-3-a-pairs-short-deltas-count-twice.md).

**How it shows.** One sender gives each export to one of two collectors that add a replica label. If it fails over and its deltas are sparse, `increase` is too low in 2 of 40 histories, as 21 for 23.
That is a regression: 872a33df has none of those wrong. Behind a balancer 22 of 40 are too low, by up to 15%, and 31 at 872a33df. Give such collectors no replica label.

**Cause.** No delta comes through both, so nothing shows that they relay one sender. The second server's deltas are then chosen by their spacings, as scrapes are.

**Attempt.** Two deltas of one length counted as such a sign if one server's began just where the other's ended. That mended the balancer, but one of the two failovers still lost a delta.
And a healthy pair with short deltas of its own counted 1,200 for 600 again, if one server was behind by just their length. So it was not kept.

**Why its cause is not undone.** The [rules for a pair](../sender-rules.md) brought it. Before them, a healthy pair counted 120 samples for 80, with no fault.

**Fix.** [Deltas go by their intervals](../sender-rules.md#deltas-go-by-their-intervals). The answer warns, since [sides-3](sides-3-a-pairs-short-deltas-count-twice.md) has the same points.

**Test.** `TestSparseDeltasThatGoThroughEitherServerOfAPairAllCount` and `TestEachDeltaOfOneSenderCountsOnceWhicheverWaysItTakes`.
