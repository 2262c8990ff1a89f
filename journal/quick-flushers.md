# Flushing goes to the nodes whose flushes are quick

## The problem

In [the whole fleet](where-the-time-goes.md), some flushers took 40 ms to build a segment and 190 to put it, where others took 7 and 118. Their timers were prompt, so they were not [slow](slow-nodes.md), and every third write of their zone waited for them.
Crews also changed all the time. A node that was slow no more took its place back by its id, so 13 flushed where 9 should, and 96 lanes were open.

## The rule

Each flusher reports its **pace**: the mean time from the start of a flush to its commit, over 10 s and without the slowest sixteenth. It needs 32 flushes, and a node remembers its last one for 5 minutes.

The leader ranks a zone's ingesters by what their flushes should take. For a flusher that is its pace. Any other node is hoped to match the lower quartile of the cluster's flushers, or else the worst that its host remembers.
It must promise a seventh and 10 ms less than a flusher to replace that. Of untried nodes, the one with the promptest timers goes first. Members are on different hosts, and fit ones [first](#several-flushers-on-one-host).

| Option | Why not |
|---|---|
| Fold the pace into the lateness | A slow node is fit again after 30 s, and would take its place back by its id |
| Compare flushers only within a zone | A crew of one has no peer, and all three of a zone were sometimes on crowded hosts |
| Time a fixed piece of work on every node | It shows slow cores, but not a slow link |
| Try every host once | A zone of 60 hosts would have cold flushers for minutes. Each vain try now lowers the hope, and a zone that is far from the bucket stops after seven at most |

Only the last was tried, and that in a model of the placement. Flushers with smaller segments are left out of a comparison, so a busy zone is not held to a quiet one's pace.

## Measured

Three zones at scale 0.02 on `stalls`, with a proxy that added 100 ms to the segments of the first node that flushed. Each run had 14 s after 10 s of warm-up, by turns. The new build has the other changes of that day too.

| The acknowledgement, ms | abc48587 | Now | With no slow node |
|---|---|---|---|
| Median | 184, 184, 187 | 160, 157, 157 | 156 |
| p99 | 318, 314, 319 | 271, 265, 269 | 261 |

In the simulation, with three such nodes among a zone's four and only this rule switched off, the p99 of each 10 s was 296 to 328 ms. With it, that was 231 to 266 in eight runs, and no crew changed again.

## Several flushers on one host

Every fit node used to rank before every slow one. In one run of the fleet, zones whose flushers shared two machines took 460 ms against 284. In another, two on a machine cost only 20 ms.
But there one machine was for a moment the only fit one of its zone. It got all three flushers and their first spares, and the zone's writes took 3 to 5 s for 8 s. The slow machines had lost only 10 to 20% of their time.

Now a slow node counts as one place later on its host, and the expected time of their flushes decides between equals.

- A fit host gets a second flusher unless a first on a slow host should be quicker. A slow flusher is expected to take at least what its lateness implies, since its pace may be older.
- It gets a third only if the slow nodes are 150 ms late, or their hosts' flushes have taken three times as long as the quickest.
- The spares are ranked after the crew has taken its places. They used to be ranked among it, so even in a fit zone they could be on its hosts while others had no flusher.

This is a model of the placement, for 30 minutes of virtual time, with two fit hosts, four slow ones and a crew of three. A flush takes 185 ms alone on a fit host. The figures are the crew's mean, in ms.

| A second flusher adds | The slow hosts are late by | Before | Now, if a slow flush takes 4, 8 or 24 times that lateness longer |
|---|---|---|---|
| 0 | 6 to 200 ms | 185 | 185 |
| 60 ms | 6 to 200 ms | 225 | 225 |
| 176 ms | 6 ms | 302 | 194, 202, 244 |
| 176 ms | 12 ms | 302 | 202, 218, 301 |
| 176 ms | 30 or 200 ms | 302 | 302 |

Where it gains, it appoints 17 to 36 flushers in that time, for 6, since a host's pace is forgotten and tried again. The model's costs are assumed, and it has no spares. The rules on a third flusher and on spares have only tests of who is chosen.

## What is left

- A cluster with a single flusher has nothing to compare it with, and a trickle has no pace. Both still go by lateness alone, so that rule could not be deleted.
- A new flusher has yet to measure its link, so its first segments are smaller and have no copy.
