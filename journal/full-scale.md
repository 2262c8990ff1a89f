# The whole fleet, seven times

## The setup

200 ingesters and 60 query nodes in three zones, on `stalls`, on virtual machines with AMD EPYC cores whose
traffic goes through tunnels. Ten or twelve machines of 8 cores held the stand-in in memory and ran the generators.
From run 6 on it was 24 of 4 cores. Ingesters had 20 machines of 6 cores. [The figures for every 10 s](../docs/results/scale-1.csv) are medians of the generators'
progress lines for runs 1 to 4, and from the merged reports for 5 and 6. [Run 7](../docs/results/scale-1.json) has its whole report.
Only the last two reached their audits, which passed. No answer in any run was wrong.

| Run | Commit | Query cores | Steady | A machine lost every 10 s | A third lost at once |
|---|---|---|---|---|---|
| 1 | 8879893 | 96 | fell behind at once | | |
| 2 | 47ac2c0 | 160 | held for 375 s | held for 120 s | reads did not come back in 60 s |
| 3 | 8344c57 | 160 | held for 398 s | held for 120 s | reads did not come back in 85 s |
| 4 | 75795fc | 160 | fell behind at once | | |
| 5 | 07592f7 | 160 | held for 200 s | held for 120 s | not reached: reads did not come back from a partition |
| 6 | 4704837 | 160 | held for 200 s | held for 120 s | reads were still given up after 120 s |
| 7 | 1cbfa37 | 160 | held for 200 s | held for 120 s | p99 4.5 s after 100 s, and 1.7 s after 120 s |

Runs 2 to 5 ended when a server of the stand-in ran out of memory. While one shard cannot flush, no segment is
swept, and the bucket grew by 1.7 GB a second, until [losing copies were swept early](sweeping.md). The generators were about a third of a machine each, and kept their rate.

## Run 1: the start is the hardest minute

The fleet's 60M series all appear in the first 15 s, and the shards split from 64 to 122 for each signal at the same time. The query
nodes had no cores to spare for that. Three loops made it worse, and [overload.md](overload.md) has their cures: eight
feeds at once from each writer, shards taken from nodes that were only slow, and a collector that ran all the time.
We changed those and the number of cores together, so we do not know which mattered.

## Run 2: a third of the machines, and the bucket

The lost third was seven machines of each kind, across all zones, so about a ninth of the shards lost both owners.
The machines came back empty after 20 s. Each new owner needed its own part of 9,000 commits, at about five requests
each. The stand-in gave 25,000 GETs a second, and then checkpoints could not be written either.

| Option | Requests for a lost tail | Cost when nothing is wrong |
|---|---|---|
| Each owner reads for itself | commits × owners × 3 to 5 | none |
| Ingesters keep their last minute, and serve it | a third of that, for the dead ones' commits | 24 GB, not built |
| **A courier for each commit** reads it whole, once, and hands out the parts | commits × 2 | none |

In the simulation, with 78 nodes and 1,000 writes, couriers cut the reads of records and segments from 58,571 to 2,203.
They are used only by a node that is far behind, and only among more than 32 ingesters.

## Run 3: a third of the machines, and the cores

GETs fell to 9,500 a second, checkpoints went on, and all shards of logs and traces came back. Eleven shards of metrics did not.
Their queries were refused and sent again, each retry across all services scanned the other 81 shards in vain, slow scans
were hedged, and every query machine was full. A tail is filled by one goroutine, which had no share of that. With the
load stopped, all but one were served within 41 s.

So a node that is far behind now runs two clients' scans at a time, and only one scan in five may be hedged.

We also tried three scans at a time while a cache of metrics is being warmed, and dropped it uncommitted. In
one run each, all query nodes answered again after 8.4 s without it and 11.7 s with it.

## Run 4 says nothing about that fix

It was overloaded from its first second. The same load took 175 cores instead of 80, and the acknowledgement's p99, which the
fix does not touch, was 3.7 s. The machines reported steal time of up to a quarter of their busy time. We
believe that their hosts were crowded, but did not prove it. What it does show is that Pail, short of CPU under a load that
keeps retrying, keeps taking the writes and answers few reads.

## The same faults at scale 0.3

Commit 75795fc, with 60 + 18 nodes and the same cores for each, [ran to its end](../docs/results/scale-0.3.json) and passed its audit.
It came back from the loss of a third within 50 s, by itself. The version before the fix was not run at this size, so this
does not show that the fix was needed.

## Runs 5 to 7: the same faults, three times

These had one schedule: steady, then a machine every 10 s, a pause, wrong clocks, a partition, a whole zone, and a third across all zones.
[recovery.md](recovery.md) has what each run taught. A rehearsal at scale 0.3 passed before run 5, and another before run 6. Neither showed what the
next run did: the first had too few lanes, and the second too little data in its caches. We should have sized them by those two, and not by load alone.

In run 5 the stand-in was part of the trouble. One server's tunnel took a whole core and queued 110 MB, and reads of its folders hung for 30 s. With 24 smaller
servers, the machines that we looked at were a third to two thirds idle even during recovery.

**Why the acknowledgement's p99 is 360 ms here, and 200 at scale 0.3 on the same machines.** More servers did not change it. Each ingest machine sends
170 MB a second, in bursts of four copies of 2 MB. Its connections to the store showed rates of 80 to 900 Mbit/s and over a hundred retransmissions a second. So we
blame the tunnels, and did not prove it. On such a network, fewer copies of large segments might be quicker.

**What is left is capacity.** After eight minutes the query nodes need about 65 of their 160 cores, and the tunnels more. The two thirds that survive must
also take over the shards, and hand them back when the others return. The four machines that we looked at were 92 to 98% busy. Of the query nodes' time, 35% went to queries, 15% to flushes, and 17% to
copying tails and warming caches. That is why losing a zone, which loses no shard, still cost a minute of slow reads.

## A thousand nodes

760 ingesters and 240 query nodes, each limited to one thread of Go, shared 272 cores, at 75795fc. All were ready 6.9 s
after they were started together, for 10,800 PUTs and 15,600 GETs. An idle ingester took 49 MB, and at most 58.

They did not carry scale 0.03. Writes went through, with a p99 of 240 to 440 ms, before and after 304 nodes were killed. But the p99 of
write-then-read rose from 0.7 s to 19 s in the 40 s before the kill, and reads had not come back 50 s after it. We have no profile.
The likely cause is in [ten-times.md](ten-times.md): with this many ingesters nearly every write is a commit, and each
commit is two messages to each of 240 nodes that have half a core.

**The second try**, at 1cbfa37, had 765 + 240 nodes on 280 cores, and [fewer commits](many-nodes.md#fewer-commits-among-very-many-ingesters). It carried scale 0.1, with a p99 of 324 to 430 ms once
the shards had settled. It did not get over the loss of 300 nodes, which took two fifths of the query nodes.

For about 55 s no checkpoint was written: no node loaded a shard as its owner, and then 1,368 proposals were rejected at once. The few nodes that tried logged the
20 s limit of a turn. The author was probably among the dead, and its successor must connect to 1,000 nodes and survey 1,500 lanes, on a share of a core. Meanwhile stand-ins served, and their
machines were full: a quarter of their time went to fetching commits, and a seventh to finding which were missing. Then the stand-in, which had only four servers, ran out of open files, and from there on 30 nodes a second
tried to write the checkpoint and timed out. That went on after the load had ended. So the end of the run shows the stand-in's limit, and Pail's way of keeping a swamped store swamped. The first minute is Pail's alone.

The simulation of 1,000 nodes no longer shows that. At the build with [slow nodes](slow-nodes.md) and turns, 333 died in silence, the leader among them. Three checkpoints were written in the next 10 s, and the p99 was back after them.
Up to 2% of the reads were given up while they were away. Real processes have not been tried again.

## What to try next

- Let a successor write a checkpoint that only drops the dead, before it surveys, and keep a turn that is making progress past 20 s.
- When every attempt at the checkpoint fails, make fewer of them.
- While the CPU is short, do not give a second owner to a shard that still has one. If the lost nodes come back, that work is done twice.
- Copy a twin's cache of metrics, instead of decoding it from blocks.
- Send fewer copies of a segment when its size, and not the store's luck, is what takes the time.
