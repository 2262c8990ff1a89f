# One way to hedge and retry

## The problem

Scans, new commits, old commits, proofs, forwarded writes, quota claims, asks and turns each had a loop, a timer and sometimes a budget of their own.
They were unequally good. An old commit was asked of one reader only, so a replica that loaded beside a reader without a bucket took 12.5 s for 600 commits.
A quiet sender had four resends, and needed 6.7 s to get past ten flushers that had lost the store. Both now take under 5 s, and are tests.

## What it is now

`health.Ask` takes destinations in order, and goes on when one fails, becomes suspect or is late. What is late and what can be afforded are in `base/hedge`, which the bucket client uses too.

- **Late** is the bucket client's old rule: the 92nd percentile of the kind's recent calls, and at most four medians. When all are slow that moves, so overload brings few hedges with no signal of overload.
- **The budget** belongs to the destination that would get the extra attempt. An attempt that brings the answer is refunded. Without that, a replica that is behind would fail four scans in five, though the other is idle.
- **One sign stays.** A scan used to send one every 50 ms. A ping now shows that the node is there, but not whether the scan is running or waiting for a commit, and only the second is worth a hedge. So a scan says once, after 8 ms, that it runs.

The bucket client keeps its own loop. It has one destination, and its copies, backoff and narrow links have no counterpart among peers. Its hedges are not refunded.
A write that is sent again has no destination either, since it goes with the next turn. It uses the same budget and estimate, but not `Ask`.

## What a resend should cost

The test is a zone in virtual time that is offered twice what its links carry. It can deliver 500 writes.

| A resend costs | Delivered |
|---|---|
| as in 9094751: four at once, then one in 2 s | 397 to 464 |
| one attempt of the common budget | 38 |
| one, and one more for each 15 ms of its upload | 54 to 82 |
| the whole budget | 100 to 125 |
| **as many as the sender has batches under way** | 393 to 411 |

The third probably fails because a node that has not yet flushed takes its link to be fast. We first blamed the bucket client's new hedge a second, and removing that changed nothing.
That too few resends are bad as well was a surprise. Our guess is that one old write makes its node refuse all new ones. The chosen rule is about a tenth worse here than the old one, and lets a quiet sender resend 30 times.
A batch that its flusher never got is sent again at no charge. While it was charged, a sender whose hand-overs were lost ran out of budget before it had learnt to flush alone.

## The main job

`pail-lab bench --scale 0.01 --zones 3 --ingesters 6 --queriers 3` for 50 s, once each, on four cores of a crowded machine. Each pair is 9094751 and then b02a931.
There are only about 200 timed reads in a run, so the 12,000 acknowledgements say more.

| | `stalls` | `together` | `narrow` |
|---|---|---|---|
| Acknowledgement p99, ms | 265, 269 | 302, 319 | 528, 536 |
| Write then read p99, ms | 285, 302 | 293, 280 | 428, 450 |
| PUT/s | 115, 116 | 113, 112 | 137, 135 |
| GET/s | 73, 70 | 84, 74 | 88, 113 |
| Dollars a month | 1,591, 1,597 | 1,573, 1,555 | 1,886, 1,891 |

Five of the six p99s are 2 to 6% higher. One run each cannot tell that from noise, and the second build has the new scheduler too.

## Which replica

The first of a shard's replicas used to take all reads until it had two more under way than the other. Choosing at random would share them, but both would then fetch and cache every block.
So each range of keys has a home by rendezvous hashing, which all callers agree on. Load overrides that only at twice the other's scans. A new replica's weight grows over 10 s, and keys only move toward it.
A scan of a whole shard has one home like any other range, so those are shared only by load.
