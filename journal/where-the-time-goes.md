# Where the time goes in the whole fleet

## One zone, to find the slow step

On one machine a write is acknowledged within 270 ms, at p99. In runs of the whole fleet that took 450 to 600 ms, even while reads were healthy, and 3 s in the first 20 s. After a lost third, writes were given up.
A machine of 32 cores carries a third of one zone's bytes at most, and has no network. So it cannot answer these:

1. Which step of a commit takes the extra time, when a zone's crew has 90 MB a second? How much of that is the stand-in's, or the network's?
2. What do the ingesters do in a cold start, and after a lost third?

The smallest cluster that answers them is one zone at a third of the load: 66 ingesters on 6 machines, and 16 query nodes. The stand-in and the generators have 8 machines each.

The run took 25 core-hours, with 3012ee29 and the steps' histograms. Hosts stole from 0 to 48% of each machine's time. These are the steps from second 30 to 130, in ms, by the nodes' own clocks:

| Step | Median | p99 | Median that the profile alone would give |
|---|---|---|---|
| To the flusher and back | about 20 | | 0 |
| Held for a flush | 27 | 99 | 17 |
| Building the segment | 9 | 36 | 0 |
| The segment, of 2.9 MB | 126 | 290 | 82 |
| The record | 60 | 174 | 46 |
| The whole | 250 | 479 | 145 |

- **The segment has the largest excess.** Its two copies really cross a tunnel, and the stand-in then adds its 80 MB a second. A fourth flusher in each zone would save about 23 ms, and take the bill from about $6,700 to $8,450. It was not added.
- **A fifth of the writes missed their flush,** and waited a whole period. I had guessed at slow hand-overs. But two flushers had all the misses, while a third got its writes 10 ms early, so the clocks differed.
  A sender now learns from each reply when its write arrived by the flusher's clock. In virtual time, with clocks 11 ms ahead and behind, the p99 fell from 202 to 152 ms.
  To raise one lead for all flushers at each miss was rejected on paper: once over 2% of the hand-overs are late for other reasons, it goes round the period for ever.
- **The generators added more than any step.** They had three cores, of which hosts stole up to half, and their own lag had a p99 of 221 ms. They get four from now on.

The cold start and the lost third each had one bad 10 s, so the second question needs three zones. Replacing all query nodes gave 392 reads up. One slow node had three shards of metrics to warm, and refused 46,100 scans in 20 s.
Then the oldest shard waited 85 s for its turn to be flushed. All 303,729 answers were right, and the eight audits ended within a minute.

## Three zones, before sheets

The questions, for a run of four minutes at scale 1:

1. Why does a cold start take 40 s in three zones, and a lost third give writes up, when one zone shows neither?
2. Does [keeping overload where it is](overload-stays.md) end the collapse by itself, before reads are made cheaper?

The run took 70 core-hours, with e936dfdd, on 114 machines. The generators lagged by 8 ms at p99.

| Seconds | What happened | Write then read, p99, ms | Rules, p99, ms |
|---|---|---|---|
| 0 to 60 | A cold start | 18,043, with 47 reads given up | 12,726 |
| 60 to 180 | Nothing | 513 | 58 |
| 180 to 230 | A third of the machines were lost | 4,788 and 2,311 in the first two 10 s, and then under 1,000 | 3,229 |
| 230 to 310 | They came back | 490, and 775 in the worst 10 s | 80 |

All 737,923 answers were right, no write was given up, and the 24 audits ended in 44 s. The nodes took 92 cores.

**It did not collapse,** though the rules' windows had filled by the end. But these were other machines than those of the run that did, and their hosts stole less, so this does not prove the mend. A lost third gave no write up either.

**The cold start is the reads', and not the writes'.** The largest service was split within seconds, and each part got a third owner on an idle node. Those waited for a flush, which the two full owners put off for 45 s, as young nodes did then.
The two refused 555,000 scans meanwhile.

**The steady p99 was about 430 ms in most 10 s, and 850 in a few.** In those, one flusher was on a host that stole 15% of its time. It took 40 ms to build a segment, where others took 7, and every write of its zone paid.
With the learned aim, 90% of the writes were held for under 45 ms, from 82.

## With sheets, and each loss in turn

Sheets, kept steps and the mends of the cold start and of loading have each been tried only on a few cores, or in virtual time. The questions, for a run of seven minutes at scale 1:

1. Does the cold start now take 15 s?
2. How long do a lost zone, a lost third and the replacement of all query nodes take? The first and the last have not been run on this design.

The run took 87 core-hours, with 62cfbab0. **Its hosts were much noisier.** They stole 13 to 24% of each role's cores on average, and 60% of some machines', and more whenever our own load rose. One generator ran 3 s late at p99.

| Seconds | What happened | Write then read, p99, ms | Rules, p99, ms | Writes given up |
|---|---|---|---|---|
| 0 to 30 | A cold start | 5,758 in the first 10 s, and then under 1,000 | 3,787 | 0 |
| 30 to 110 | Nothing | 971 | 143 | 0 |
| 110 to 210 | A zone was lost for 40 s | 13,783 while it was away | 7,728 | 5,320 |
| 210 to 310 | A third was lost for 40 s | given up | 4,740 | 53,707 |
| 310 to 400 | All query nodes were replaced | given up, and no recovery | given up | 15,261 |

No answer was found wrong, but 108,346 could not be judged, and two audits were incomplete.

- **The cold start was mended.** The hot parts' new owners had not even begun to load for 19 s.
- **A zone's ingesters ran out of CPU.** After the lost third, one zone had four machines, of which one lost 63% of its time. They needed about 15.5 of 17.5 usable cores, queued writes for 3 s, and refused 5,000 a second with a fifth of their cores idle.
  The benchmark's hosts stay with their zone while any ingester in it is up. This is the old unexplained failure, and the run before had escaped it only by its quiet hosts. An ingester's profile is flat: decoding has 38%, gunzip 12%, and the kernel 9%.
- **A change made it worse.** A starved ingester had been made to take the writes that it could, and answered them with a p99 of 1.2 to 1.5 s in calm.
- **After the replacement, two shards waited 55 s on one slow node, and nobody flushed meanwhile.** Then flushes, second replicas and merges all began at once, and took the cores from the reads.

## Twenty minutes, and each loss again

Since that run, a node flushes as soon as its own shards are served, slow nodes begin no unserved shard, and the hour is cached only on demand. No run at this scale has lasted past ten minutes.

1. Does the fleet hold for 20 minutes, through the first large merges, with nothing given up and every audit ended?
2. On that store, with a second load, how long do a lost zone, a lost third and the replacement of all query nodes take now?

Both took 300 core-hours together. The first had 49254e9f.

**It held.** In 21 minutes nothing was given up, all 2,925,077 answers were right, and the 24 audits took 51 to 59 s. But write-then-read had a p99 of 1,290 ms from the second minute on, for a target of 450.
The nodes took 85 cores in the first minute and 114 in the last ten, as merges began and searches had more to read. Sheets served 97% of the series that were read.

### The table

The limit is a draw from the stand-in's profile, with free CPU and network: a wait of up to one beat of 33 ms, the better of two puts of 2.9 MB, and the better of two puts of a record. All times are in ms, from minute 1 to 21.

| Phase | Typical | Slowest 1% | Limit: typical, slowest 1% | Half, 90% and the last of the machines | Why the last were last |
|---|---|---|---|---|---|
| **Write then read** | **308** | **1,290** | **148, 246** | | |
| The generator's lag | under 1 | | 0 | Their p99s: 28, 255, 544 | Stolen time, and checking answers |
| At the ingester's door | 0; 13 on average | seconds, in bursts | 0 | | Waiting for others: one late commit slowed a whole zone |
| From there until committed | 264 | 738 | 148, 246 | Their p99s: 857, 965, 996. The best zone had 460 | Their zone's flushers were on crowded hosts |
| of which held for a flush | 24 | 93 | 17, 33 | | |
| building the segment | 9 | 89 | 0 | Their medians: 9, 19, 28 | A slower machine |
| putting the segment | 123 | 339 | 82, about 150 | Their medians: 118, 181, 197 | A slower machine, and its tunnel |
| putting the record | 60 | 192 | 46, about 115 | | |
| The read with the token | 20 | 169 | about 2 | The medians of instant queries: 8, 15, 18 | Four of the five slowest lost 26 to 38% of their time |
| Loading after all query nodes were replaced, in the run before | | | | Shards served: by 20 s, 30 s, 60 s | Two shards were on a machine that lost 57% |

| Share of the cores' time | Pail | Tunnels and the stand-in's router | Other kernel work | Stolen | Disk | Idle |
|---|---|---|---|---|---|---|
| Ingesters' machines | 31% | 7% | 6% | 12% | 0 | 44% |
| Query nodes' machines | 36% | 7% | 5% | 12% | 0 | 40% |

So the typical write is at 2.1 times the limit, and the slowest 1% at 5.2 times. A write mostly waits: 198 ms of its mean of 298 are for the bucket, 28 for a flush, and about 48 for hand-overs and second tries.
The machines were not busy. **It is the tail, and how the nodes coordinate.**

### One late commit slowed a whole zone

Every 10 s with a p99 of over 2.5 s had writes waiting at the doors of one or two zones, on machines that were half idle. In the one that I traced, the query nodes had cores to spare.
A flusher slowed its zone's writers whenever most query nodes lacked one commit for 750 ms. That also happens when only the commit's source is slow. No counter showed this, so it is an inference from the code and from the zones' timing.

A query node now says that it is behind only if it also lacks most of the commits that were announced since. In the second load's 80 calm seconds, writes then waited at doors for 164 s in all, where the first had 322 s each second on average.
That is too short to prove it, since the first run also had such calm stretches. Without those windows, the median 10 s would still have had 654 ms.

### The losses

The second load had 0a121695, after a restart of all nodes. **By my mistake two of the 24 generators started late, and so not at all.** The load was eleven twelfths, the reports cannot be merged, and no answer counts as judged.
No generator found a violation in its own hosts' rows, but none finished its audit.

| Seconds | What happened | Write then read, p99 of the median generator | Given up |
|---|---|---|---|
| 0 to 105 | A new tenant's whole load at once | 6,426 ms in the first 10 s, and then 579 to 734 | |
| 105 to 205 | A zone was lost for 40 s | 2,227 to 3,594 ms while it was away, and under 800 from 10 s after its return | Not counted apart |
| 205 to 305 | A third was lost for 40 s | 9,366 ms, falling to under 1,000 after 55 s | 18,996 writes, all of one zone |
| 305 to 415 | All query nodes were replaced | Given up | Nearly every read |

- **With a zone or a third lost, the ingesters are short of CPU** on such hosts. The zone that gave writes up had its four machines at 82 to 91%, stolen time included. It went on for 35 s after the others were back, while the generators' queues emptied.
- **The replacement took a part of the stand-in down.** The server that holds `catalog/current` was full from the first 10 s, and 70 s later had used up its 20,000 files. It stayed so for five minutes, long after the load had ended, while it sent only 30 MB a second.
  A 24th of all objects could then not be read, so nothing could load. The nodes had up to 439,000 goroutines. Pail's own gets must have kept that server full, but which ones is not known. So this run does not show whether the new order of recovery works.

## What stands in the way

1. Gets of a slow checkpoint pile up. By the code, a node begins a refresh every 50 ms while anything asks for one, each may last 30 s with four attempts, and nothing bounds how many overlap.
   That allows 2,400 gets under way on each query node, so nine of them could use up that server's files. `round.Shared.AtMost` would bound them. That is untried: first repeat the replacement on one machine, with that key slow.
2. An ingester costs 1.4 ms a request, with a flat profile. At 44% of their cores in calm, crowded hosts have nothing left after losing a third.
3. A zone is as slow as its slowest flusher. Late timers do not show those: one machine with 2 ms of lateness took 47 ms to build a segment, where others took 7.
4. A segment of 2.9 MB takes 41 ms more than the profile says. Smaller ones need fewer bytes for each row, or more puts than the bill allows.

## With bounded gets of the checkpoint

The first item was repeated in virtual time: 48 nodes, whose reads all wait for a newer checkpoint, and a server that answers 333 gets a second. Then 98% of the refreshes failed, and the server's queue reached 12 s.
With at most four under way on each node, none failed, and the queue stayed under 1.2 s. Every shared run now has that bound unless it sets another.

One machine cannot carry 48 query nodes under the fleet's load, and one zone recovered even before. So the questions for a run of six minutes, with the stand-in unchanged, are:

1. Do reads now return after all query nodes are replaced, and what else do they wait for?
2. Where do the cores go at this size, by profile? Calls between nodes grow with their number, so a small cluster understates them.

The run took 77 core-hours, with 852c2a28. Hosts stole 11 to 13% of the time. All 826,096 answers were right, no write was given up, and the 24 audits ended.

| Seconds | What happened | Write then read, p99 of each 10 s, ms | Given up |
|---|---|---|---|
| 0 to 20 | A cold start | 3,603 and 2,822, all of it in the writes | 0 |
| 20 to 200 | Nothing. The nodes took 76 cores | 430 to 569 | 0 |
| 200 to 240 | All query nodes were replaced | 9,434, 17,511, 21,700 and 5,673 | 200 reads |
| 240 to 350 | Nothing | 403 to 779 | 0 |

**Reads returned, within 40 s.** The target is 30. No server of the stand-in had over 1,830 connections. Segments were read 2.6 times over the run, and 11 times in its worst 10 s.
Most tails loaded in 5 s, and the last shards of metrics in about 20. Then the cores were the limit: reads that had waited, first flushes, second replicas and the hour's caches took 106 cores, on machines of which some were full and others idle.
The reads that were given up were nearly all those that need every shard, and searches of logs.

In calm, a query node spends 23% on flushes of logs and spans, 6% on those of metrics, 16% on scans, 12% on adding commits, and 5% in the collector. An ingester spends half on decoding, and most of the rest on HTTP, hand-overs and waking up.

## With cheaper rows and calls, and crews chosen by their pace

Decoding, flushes and the calls between nodes have since been made cheaper, flushing goes to the nodes whose flushes are quick, and a node with idle cores no longer shuts its door.
Each was measured on four or five cores. The questions, for a run of eight minutes:

1. What do they gain at the fleet's size, in cores and in the wait?
2. Does a lost zone or a lost third still give writes up? Only machines of uneven speed have shown that.

The run took 89 core-hours, with 355f3c26, on another mix of processors. Hosts stole about 12%, and 70% of one ingesters' machine for a minute.
All 1,053,760 answers were right, and the audits ended. **No write was given up,** but 5,906 reads were.

| Seconds | What happened | Write then read, p99 of each 10 s, ms |
|---|---|---|
| 0 to 20 | A cold start, in which the writes were now quick and the reads not | 5,933 and 1,215 |
| 20 to 190 | Nothing. The nodes took 71 cores | 428 to 1,283 |
| 190 to 280 | A zone was lost for 40 s | 1,010 at its loss, and 2,850 at its return |
| 280 to 370 | A third was lost for 40 s | Given up, and under 1,000 after 60 s |
| 370 to 440 | All query nodes were replaced | Given up, and under 1,000 after 60 s |

The third came 50 s after the zone was back, when many shards still had one replica. So about 65 shards lost their last, where a calm cluster would lose 27. It showed three faults:

1. **One node warmed three shards of metrics for 46 s,** while others had none. Scans had chosen it by a hash, and the leader took a load from a node only for an owner. Now any fit node can relieve one that is no owner.
2. **The busiest shard had one replica for 80 s,** which refused up to 2,600 scans a second. It was too full to flush, and new nodes put off a second replica while its flushes are late. Now they do not put off one that has refused them a scan.
3. **The worst calm windows were one slow machine's.** It was not always starved, since some of its cores were idle, so it held writes at its doors for seconds. Now a slow ingester that holds a write sends the next ones elsewhere, if half of its zone is fit.

## With those mends, on slow hosts

The question for a run of nine minutes was how long a lost third and the replacement of all query nodes take with those mends, with six minutes stored and each fault beginning from calm.

It took 130 core-hours, of which 25 passed before it was given back, and had cb5d59af. The calls were on gRPC again, and the run before had had [a transport without it](calls.md).
**Its hosts were the slowest yet.** The same decoding took half as long again as in the run before. All 1,277,479 answers were right, the audits ended, and no write was given up. But 40,052 reads were.

| Seconds | What happened | Write then read, p99 of each 10 s, ms |
|---|---|---|
| 0 to 10 | A cold start | 3,768 |
| 10 to 330 | Nothing. The nodes took 85 cores | 589 to 1,303, and up to 2,794 in three |
| 330 to 470 | A third was lost for 40 s | 7,029 at worst while it was away, 12,982 after its return, and under 1,000 after 80 s |
| 470 to 550 | All query nodes were replaced | Given up, and not recovered when the load ended after 70 s |

- **After the lost third, the rules' p99 was 5.5 s at worst and under 1 s after 30 s,** where the run before had given them up. What remained was the writes, which were slowest after the others had come back.
  They were one zone's, whose flushers then shared two machines, as they do when most hosts count as slow. A flusher takes about 1.5 cores. The three worst calm windows had the same, and over the calm such zones took 460 ms on average against 284.
  The two earlier runs had such windows too, at no cost. So on slow hosts, a second flusher on a fit machine may be worse than a first on one that is slightly slow. [The leader now weighs the two](quick-flushers.md#several-flushers-on-one-host).
- **No tail loaded for 25 s after the replacement.** One of the stand-in's 24 servers lost half of its time to its host, and every tail needs some segment from each. Hedges, and nodes that read past their late readers, then gave it 14,000 connections.
  So Pail still adds load to a part of the store that is slow. Its windows go by all reads together, of which 96% were quick.
- **Waiting scans took 18% of the query nodes' CPU meanwhile.** A thousand on each node looked five times a second for what was missing, under the lock that commits need. They now wait for their turn, which lasts 200 ms at most. That has not run on the fleet.

## What the three runs can and cannot show

The hosts' speed differed by more than any of these changes gained. The generators do the same work in each run, so they give a rough scale. These are seconds 120 to 190:

| Build | Generators' machines, cores | Ingesters | Query nodes | Both, over the generators |
|---|---|---|---|---|
| 852c2a28 | 31.5 | 30.0 | 45.5 | 2.40 |
| 355f3c26, without gRPC | 34.4 | 28.3 | 42.8 | 2.07 |
| cb5d59af | 37.0 | 35.1 | 49.9 | 2.30 |

So the cheaper rows and buffers gained about 4%, and the other transport may be worth a tenth at this size. Each role had other hosts in each run, so neither is proven. Two builds by turns on one cluster would settle it.

What is left, in order:

1. Reads that a slow part of the store delays must not multiply.
2. A new replica takes 5 to 45 s to warm six minutes from a dozen small blocks, each of which repeats every series. First flushes and waiting reads share its cores.
3. Two flushers on one machine.
4. No stage is within twice its floor, and none is over a tenth of the whole.

## Eighty minutes

No run at this scale has had an hour of data, and one machine holds a tenth of it. The questions for one run of 82 minutes, in real time:

1. Do merges, caches and searches hold on an hour of the fleet's data? Minutes 60 to 70 stay calm, and give the figures.
2. What does a rolling upgrade cost under this load? The run begins on 060914c1, and every node is replaced in turn by the last build from about minute 40. That leaves time to mend what the first 40 minutes show.
3. On that store, what do a kill every 10 s, a lost zone, a lost third and the replacement of all query nodes cost?

Then the same machines run 1,000 nodes at scale 0.3 for four minutes, and lose a third. On one machine so many nodes collapse for want of cores, which says nothing about Pail's coordination.
The stand-in's machines get four cores in place of three, since it must keep some 500 GB. Both runs took 792 core-hours together.

### A thousand nodes

This went first, on 060914c1: 954 ingesters, 53 on each machine of six cores, and 48 query nodes. It took 50 core-hours. On the one machine that was timed, all nodes were ready within 7 s. Idle, with the benchmark reading each node's `/metrics` every 2 s, they took 6 cores.
All 161,716 answers were right and the audits ended. **But the target of 20 s for a lost third is missed, and 224 writes were given up.**

| Seconds | What happened | Write then read, p99 of each 10 s, ms |
|---|---|---|
| 0 to 90 | A cold start, and calm, on 34 cores | 298 to 779 |
| 90 to 150 | A third was lost for 40 s | 3,657, rising to 23,269. Under 1,000 after 55 s |
| 150 to 200 | Nothing | 360 to 422 |
| 200 to 220 | Nothing, but one zone's hosts stole up to 29% | 2,156 and 4,578 |

The reads recovered within 10 s. The writes of two zones did not. When their flushers died, the senders went on to the spares, and their machines ran out of CPU. Hand-overs then seemed lost, and so many flushed alone that the open lanes rose from 49 to 511.
Their connections tripled, and the ingesters' CPU doubled. The last 20 s show the same on a smaller scale, with no fault. This is read from counters, since no profile was taken then.
It is the known weakness of [many nodes on few cores](bugs/fle-1-208-nodes-after-a-fault.md). Nothing was changed for it: another rule for when to flush alone would be a guess, and no second run was left to try it in.

### The long run

**It was not one build.** It began on 060914c1. In minutes 21 to 24 the ingesters were replaced by d0aef645 with the new choice of flushers, and in minutes 45 to 52 every node by da2fac69. The few fixes after that have not run on the fleet.

| Minutes | What happened | Write then read, p99, ms | Rules, p99, ms | Cores | GB |
|---|---|---|---|---|---|
| 0 to 1 | A cold start | 483 | 79 | 73 | 102 |
| 1 to 14 | Nothing | 1,468 | 90 | 81 | 208 |
| 14 to 21 | Nothing, **but one zone gave up 15,510 writes** | 10,687 | 116 | 86 | 210 |
| 21 to 24 | The ingesters were upgraded | 648 | 90 | 88 | 212 |
| 24 to 44 | Nothing | 604 | 109 | 90 | 251 |
| 45 to 52 | All nodes were upgraded, one query node every 8 s | 607 | 124 | 96 | 312 |
| 52 to 60 | Nothing, with cold caches | 942 | 304 | 98 | 376 |
| **60 to 70** | **Nothing** | **671** | **142** | **100** | **390** |
| 70 to 73 | A node was killed every 10 s | 787 | 139 | 99 | 371 |
| 73 to 76 | A zone was lost for 40 s | 2,766 | 923 | 114 | 382 |
| 76 to 78 | A third was lost for 40 s | 9,967 | 8,205 | 119 | 415 |
| 78 to 82 | All query nodes were replaced | Given up | 28,125 | 103 | 317 |

No answer was found wrong, no node crashed, and the 24 audits ended in 42 to 66 s. But 721,039 of the 11,375,844 answers could not be judged. A generator knows only its own writes, and excuses an answer that another's late or given-up write could explain.
Most are probably graphs that covered minute 15, but the report does not say. The store ended with 556 GB in 39,000 objects.

**Merges and caches hold on an hour of data.** The backlog stayed under 27 epochs in calm, and the number of objects under 31,000. Searches held too, at a price: the query nodes read 2.6 GB a second from the bucket in minutes 60 to 70, and gets cost $4,700 a month.
Of their 68 cores, keeping up had 19 seconds of a core each second, short reads 19, merges 15 and long reads 10. The ingesters took 32 throughout. The block caches had 166 GB and the tails 51.
The upgrade raised both the memory and the gets, and they did not come down. Probably each node then cached parts of more shards, and had lost the blocks that it had written itself.

#### A zone's flushers on too few machines

Hosts steal time in bursts, so at some moments only one or two of a zone's six machines counted as fit. They then got all three flushers and the first spares. With two or more, a machine had five of its six cores busy, a segment took 120 to 190 ms to build, and a record 180 to 300.
Its flushers declined 8,000 hand-overs a second, and all senders moved together to the next spare, whose machine then filled. In minute 15 that went on for a minute, while other machines were half idle.

[The leader now spreads flushers and spares](quick-flushers.md#several-flushers-on-one-host). Before that, 17 of 129 windows of 10 s had a p99 of over 2 s. In the 20 minutes after it, the worst was 3.2 s, and 8 of 120 were over 1 s.
That is one run, in which the hosts' load also changed. Senders still move between spares together.

#### Losses cost far more on an hour of data

With six minutes stored, a zone's loss had cost little. Now, after each loss, the surviving or new replicas have cold caches for an hour of logs, traces and metrics.

- After the zone's loss, every shard was served again within 10 s. But long reads then queued for cores, about 3,000 at a time, and the nodes read 4.7 GB a second. That lasted until a minute after the zone was back.
- After the replacement, all shards were served within 30 s, and no part of the store was swamped. Then scans waited for warming, for up to a minute. Loading took two to three times the cores that keeping up usually does.
- The machines were only 50 to 75% busy on average. So some nodes were full and others not. After the replacement, merges began again only after three minutes, and the last slow windows came with them.
- Of the 25,212 reads that were given up, 8,769 were graphs across all services, 7,032 other graphs, and 5,022 searches. 3,565 were rules.

So what is left is the cost of a cold replica, and where the cold work goes. Nothing was tried for that, since the run ended with too little time to check a change.
