# places-6: under a series limit, a write with a new series waits for the bucket, even if it is buffered

Status: partly fixed

**Found by** a model that tested the fix of [K7](k7-established-series-are-refused-as-new.md), which caused it. 872a33df does not have it.

**How it shows.** Six senders wrote through three nodes, each write with a new series, and each after the last was answered. The table has the writes that were acknowledged.

| The bucket | 872a33df | With K7's fix | Now |
|---|---|---|---|
| is down, and writes are buffered | the 140 of the first 6 s, and no later one | none | none |
| takes 2 s for a put, for 50 s | 63 of 63, in 4.6 s at the median | 29 of 36, in 9.9 s | 35 of 41, in 7.9 s |
| takes 3.2 s, for 50 s | 31 of 63 | 0 of 72 | 4 of 85 |
| takes 3.2 s, for 120 s, and refused writes are sent again | 73 | 24 | 30 |

Each is one run. No promise is broken: P5 lets a slow bucket delay or refuse writes, P6 only bounds what buffered mode loses, and a refused write is sent again. But the manual offers buffered mode to a sender that cannot wait for the bucket.

**Cause.** A place is given by a put, which comes before the write's commit. A node also passed over a keeper that took 3 s, so with slow puts three judges spoiled each other's.
With puts of 3.2 s an ingester refuses all writes for about half of the time, as in 872a33df, and a write that has waited for its place must find it willing twice.

**Fix.** A keeper whose puts are slow, but no later than twice the last, says that it is busy, and is asked again. A write whose series are all in the put that is under way waits only for that one. The wait for one put, or two, stays.

**Attempt.** A buffered write got its places in memory, as in 872a33df, and they were saved at once. The marked test passed. But with buffered writes K7 was back: after a crash established series were refused, and three judges gave 30,000 places of 20,000.
That loses rows, and this bug only delays them, so K7's fix stays. A keeper could lease places in advance, but its successor would have to wait for the lease's end and then list the shards. That was not tried.

**Test.** internal/cluster: `TestANewSeriesWaitsForTwoPutsAtMostWhenPutsAreSlow`. lab/sim: `TestBugABufferedWriteWithANewSeriesDoesNotWaitForTheBucket`.

**Cost.** A write that a busy keeper used to refuse after 2 or 3 s now waits for it, 15 s at most.

**Meanwhile.** Give a tenant whose senders cannot wait a `--rate`, and no `--series`.
