# The benchmark on earlier builds

The machines and the method are those of [docs/performance.md](../docs/performance.md).

## While format 5 was built

These were the published figures until the last runs.

### The standard load, in three zones

```sh
bin/pail-lab bench --scale 0.1 --zones 3 --memory 8GiB --age 60m --seconds 240 --json
```

These are three runs at 41e36eb9, on one machine. All began from one store, 70 minutes old, that 8170ebf0 had saved. They are shorter than the ten minutes that a published run should have. Nothing was given up.

| | Target | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| **Write then read**, p99 | 300 ms | **265** | **267** | **271** |
| Dollars a month: **a miss** | 2,600 | 2,658 | 2,645 | 2,676 |
| Busy cores: **a miss** | 6.4 | 6.8 | 7.3 | 6.5 |
| Memory, GB: **a miss** | 20 | 19.8 | 20.3 | 20.3 |
| Acknowledged to visible, p99 | 1,000 ms | 117 | 115 | 103 |
| Rule, p99: plain, with a token, strong | 50, 50, 400 ms | 14, 15, 279 | 15, 17, 260 | 14, 15, 259 |
| Trace by id, panel, log search, p99 | 250, 500, 1,000 ms | 140, 16, 278 | 156, 17, 275 | 148, 16, 299 |

The ingesters take 3 of the cores. The query nodes have 18 of the 20 GB, since in that build both replicas cached 70 minutes of every metric.

### Against earlier versions

These are three runs of each on a new store, the first pair side by side on 16 cores each, and the second by turns. 36f832a is the first version that did the main job, and it has no zones.

| Load | Commit | Write then read, p99, ms | Cores | GB | Dollars a month |
|---|---|---|---|---|---|
| Scale 0.1 in three zones, 330 s, with a node killed every 10 s | 9c8b5b76 | 263, 268, 264 | 6.3, 6.1, 6.1 | 10.1 to 10.7 | 2,640 to 2,660 |
| | f4f5b9a1 | 261, 264, 265 | **6.0, 5.7, 5.7** | 11.6 to 12.8 | 2,550 to 2,570 |
| Scale 0.05 in one zone, 300 s | 36f832a | 572, 564, 575 | 3.5, 2.8, 3.3 | 33 to 34 | 1,720 to 1,780 |
| | f13a6130 | **252, 263, 259** | 2.5, 2.4, 2.8 | 5.8 to 5.9 | 890 |

Searches of traces have a worse p99 than in both older versions. [The journal](returning-alone.md) has the other figures.

In a second comparison, one service had nine tenths of the metrics of scale 0.03, and three query nodes shared one core for 330 s. The target is a p99 of 250 ms for rules, in every 10 s after the first 20.

| | The median 10 s, ms | The worst, ms | Operations given up |
|---|---|---|---|
| 9c8b5b76 | 1,990, 16,007, 16,330 | given up | 2,082, 2,432, 4,645 |
| f13a6130, on another day: **a miss in one run** | **44, 48, 54** | 136, 335, 177 | none |

### The whole fleet

**Pail has carried the whole fleet for 21 minutes, at nearly three times its target. After large losses its reads take a minute or more to recover.**
These runs had 198 ingesters and 48 query nodes, on 66 separate machines with 300 cores. The stand-in and the generators had 48 more machines. Hosts stole about 12% of all time, and over a third of some machines'.

| A new store, at 49254e9f | Target | Measured |
|---|---|---|
| Write then read, from minute 1 to 21: median, **p99** | 450 ms | 308, **1,290** |
| Its p99 in the median and the worst 10 s | | 705, 6,362 |
| Rules, p99 | 100 ms | 129 |
| A cold start under the whole load | 15 s | 20 s |
| Busy cores; memory; requests a month | 60; 160 GB; $8,000 | 104; 194 GB; $8,900 |

Nothing was given up, all 2.9 million answers were right, and every audit ended. The slowest generator ran 544 ms late at p99, and the median one 28 ms, which counts in the figures.

Three later runs of six to nine minutes had losses. All 3.2 million answers were right, and **no write was given up**. Their hosts differed much in speed, and so did their calm p99s.

| | Target | 852c2a28 | 355f3c26 | cb5d59af, on the slowest hosts |
|---|---|---|---|---|
| Calm: the p99 of each 10 s, ms | 450 | 430 to 569 | 428 to 1,283 | 589 to 2,794 |
| Calm: busy cores | 60 | 76 | 71 | 85 |
| A zone lost for 40 s: the worst p99 | | | 2.9 s | |
| A third lost for 40 s: recovered after | 15 s | | 60 s | 80 s |
| All query nodes replaced: recovered after | 30 s | 40 s | 60 s | **not in 70 s** |
| Reads given up | 0 | 200 | 5,906 | 40,052 |

The last release, 9c8b5b76, held 1.1 s for four minutes in one run, and in another **collapsed with no fault** after two.
No run has held on an hour of data, and neither a partition nor 1,000 nodes has been run at this load on this design. [The journal](where-the-time-goes.md) has every run, and where the time goes.

### Uneven machines, faults and worse buckets

`pail-lab bench --uneven` had a p99 of 329 ms in its latest run of three minutes, against a target of 400. **When the ingesters run out of CPU, it still gives operations up,** and then recovers.
[The journal](saturation.md) has those runs.

These are single runs of 40 s at scale 0.04, on twelve cores of a busy machine:

| `pail-lab bench` | Target | Write then read, p99, ms | Dollars a month |
|---|---|---|---|
| `--uneven --slow-queriers 2` | 450 | 367 | 2,260 |
| `--profile narrow`, on 21 + 6 nodes | 600 | 595 | 5,520 |
| `--profile together`, likewise | 400 | 321 | 1,890 |

With a node killed every 10 s, the target is 400 ms. It is met above, but at b5f5c28, with 27 nodes crowded on 8 cores, three runs had 367, 1,041 and 1,138 ms.

### The scenarios

**Of the five [scenarios](../lab/bench/README.md#scenarios) that ran at scale 0.1, only `third` meets its target.** They ran on separate machines, on four builds from near 77f9d24 to c771f6d. [The table of runs](../docs/results/scenarios.csv) has each.

| | Target | Runs |
|---|---|---|
| `incident`: worst p99 | about 420 ms | 480, 709, and 12,662 when the stand-in stopped answering |
| `backfill`: worst p99 | about 415 ms | 575 |
| Rules in those four runs: worst p99 | 100 ms | 213, 231, 12,412, 171 |
| `zone`: worst p99 | 600 ms | 831, 741 |
| `third`: recovered after | 20 s | **4, 7** |
| `queriers`: recovered after | 15 s | 52, 31, 68 |

`overload` met its target at scale 0.05 on older builds, and [in the simulation](simulated-cores.md) at 12 and 48 nodes, but not at 260.

## Against the build in which every ingester flushed

63ce6f5 and b5f5c28 by turns on one machine, at scale 0.1 in three zones, for 180 s on a new store.

| | 63ce6f5 | b5f5c28 |
|---|---|---|
| Write then read, p99, ms | 278, 276, 275 | 279, 285, 279 |
| Dollars a month | 5,334, 5,358, 5,362 | **2,085, 2,082, 2,131** |
| Between zones, MB/s | 60 | 0.8 to 1.0 |
| PUT, and GET, a second | 164, and 43 to 45 | 140, and 149 to 194 |
| Cores | 7.4, 7.4, 7.3 | 7.7, 7.4, 7.0 |
| Memory, GB | 11.9, 11.7, 12.1 | 11.2, 10.5, 11.4 |
| Acknowledged to visible, p99, ms | 28 to 29 | 113 to 115 |

## Earlier builds

In all that follows, every ingester flushed and rows were pushed between zones. Dollars are for requests alone, and targets are those of the time.
Nothing larger than scale 0.1 has been run since.

### The standard load, for an hour

Scale 0.1, with 20 ingesters and 6 query nodes on separate machines. The build was from just before 12fc427, which slows writes
under overload. [The report](../docs/results/hour.json) has 770,000 checked answers, and no operation given up.

| | Target | Measured |
|---|---|---|
| **Write then read**, p99 and p99.9 | 600 ms, 1 s | **250 ms**, 327 ms |
| Acknowledgement, p99 | 550 ms | 241 ms |
| Acknowledged to visible, p99 and worst | 1 s, 10 s | 70 ms, 688 ms |
| Rule, p99: plain, with a token, strong | 50, 50, 500 ms | 26, 30, 384 ms |
| Trace by id, panel, log search, p99 | 250 ms, 500 ms, 2 s | 173 ms, 59 ms, 566 ms |
| Busy cores | 15 | 7.7 |
| Memory, at its highest | 30 GB | 25.0 GB |
| PUT + LIST, and GET, a second | 200, 400 | 170, 150 |
| Objects left 2 minutes later | 5% of those ever put | 414 of 394,280, or 0.1% |

![The p99s, the cost and the objects over the hour](../docs/images/hour.svg)

The objects level off within two minutes. Memory grows quickly until the cache of blocks is full, and then by 3.4 GB in the
last 40 minutes, while the cache of metrics fills towards its 70. We did not measure it by signal.

**The fixed overhead** is 0.5 PUT and 0.5 LIST a second for checkpoints, about 0.55 LIST for the sweeper, at most 6.7 LIST
for strong reads however many there are, and 0.8 GET for each query node and 0.1 for each ingester.

**Stored size** after merging is 0.95 bytes a sample, against VictoriaMetrics' 2.03. A span takes 47.2 bytes, just under a
tenth of its OTLP size. **A log line misses that target**: 38.6 bytes, or 1/7.7 ([why](log-blocks.md)).

```sh
bin/pail-lab bench --scale 0.1 --seconds 3600 --settle 120s --json
```

### The standard load, on one machine

Ten minutes at 75795fc. Write then read has a p99 of **221 ms** and a p99.9 of 256, on 7.7 cores and 16.6 GB, with 169 PUT + LIST
and 58 GET a second. The other p99s, in ms: acknowledgement 216, visible 29, rule 12, with a token 17, strong 268, panel 22,
log search 226, trace by id 89.

```sh
bin/pail-lab bench --scale 0.1 --seconds 600 --json
```

### Faults

Scale 0.1 on one machine, for 180 s, at 75795fc. Each row is one run of `bin/pail-lab bench --scale 0.1 --seconds 180` with its flags.

| Flags | Write then read, p99 and p99.9 | Cores | GB | PUT + LIST | GET | Also |
|---|---|---|---|---|---|---|
| `--queriers 3` | 217, 251 ms | 6.4 | 11.2 | 168 | 39 | |
| none: 6 query nodes, at 47ac2c0 | 221, 263 ms | 6.9 | 11.8 | 168 | 44 | |
| `--queriers 12 --hot-service` | 217, 251 ms | 7.6 | 13.3 | 171 | 52 | |
| `--kill-every 10s --rules-per-minute 9000` | 225, 435 ms | 7.9 | 12.9 | 171 | 85 | 0 of 27,810 evaluations missed |
| `--rolling-restart` | 226, 513 ms | 7.6 | 12.8 | 170 | 67 | 26 restarts, nothing given up |

**All query nodes killed at once**, with `--kill-queriers-at 120s`. The two builds ran by turns, and the target is 30 s.

| | 5c94ed3 | 1cbfa37 |
|---|---|---|
| Until the first right answer, s | 8.9, 22.8, 7.2 | 7.2, 7.3, 5.7 |
| Until every node gives one, s | 17.3, 26.0, 14.4 | **7.9, 7.9, 6.5** |
| Memory at most, GB | 31, 38, 32 | 15, 14, 14 |
| Acknowledgement over the whole run, p99, ms | 418, 870, 227 | 216, 218, 216 |

That is with two minutes of data, and 32 cores to reload on. With seven minutes of data, on 14 cores that the load nearly fills, it took [64 s](recovery.md).

### Against the baseline

The tag `baseline` (36f832a) and 1cbfa37 by turns, at scale 0.05 for 180 s on one machine, with the same generator. In the third pair the machine's host was crowded.

| | `baseline` | 1cbfa37 |
|---|---|---|
| Write then read, p99, ms | 581, 575, 589 | 240, 247, 272 |
| Acknowledgement, p99, ms | 507, 510, 518 | 237, 244, 258 |
| Acknowledged to visible, p99, ms | 469, 607, 483 | 29, 26, 49 |
| Rule, p99, ms | 71, 74, 82 | 8, 8, 22 |
| Log search, p99, ms | 127, 115, 179 | 194, 193, 204 |
| Trace search, p99, ms | 121, 100, 119 | 232, 247, 234 |
| Cores | 3.33, 2.78, 3.41 | 3.34, 3.28, 3.45 |
| Memory, GB | 19.8, 21.0, 19.7 | 5.6, 5.7, 5.7 |
| PUT + LIST, and GET, a second | 97, and 516, 512, 510 | 85, and 23, 23, 22 |

The baseline is quicker at searches, and at the median rule (1.9 against 2.5 ms). It compacts nothing, and keeps every row in memory.

```sh
git worktree add /tmp/baseline 36f832a && go build -C /tmp/baseline -o pail ./cmd/pail
bin/pail-lab bench --scale 0.05 --seconds 180 --pail /tmp/baseline/pail
```

### The most that one machine holds

Single runs of 60 to 180 s. Those marked † are at 75795fc, and the others at 8879893.

| Scale | Nodes | Write then read, p99 | Rule, p99 | Cores | GB | Writes and queries a second |
|---|---|---|---|---|---|---|
| 0.15 | 30 + 9 | 210 ms | 12 ms | 12.2 | 14.9 | all |
| 0.2 | 40 + 12 | 4.4 s | 2.1 s | 18.5 | 22.1 | all, but for 20 s the generator too ran late |
| 0.2 | 20 + 6 | 246 ms | 14 ms | 15.2 | 17.8 | all |
| 0.25 | 20 + 6 | 278 ms | 22 ms | 18.8 | 21.6 | all: 6,000 and 500 |
| 0.25† | 20 + 6 | 4.5 s | 2.2 s | 18.7 | 29.9 | all, but the machine's CPUs waited 241 s for their host |
| **0.3**†, for 90 s | 20 + 6 | **314 ms** | 25 ms | 18.3 | 29.9 | all: 7,200 and 600 |
| 0.4 | 20 + 6 | given up | given up | 22.4 | 33.2 | 6,356 of 9,600, and 318 of 800 |
| 0.5† | 20 + 6 | given up | given up | 13.3 | 21.4 | 2,967 of 12,000, and 353 of 1,000 |

So 0.25 to 0.3 is the edge, with nothing to spare. Past it no node crashed or ran out of memory. At 0.4 writes went on at the rate of scale 0.25,
and the rest were refused until the generator gave them up. At 0.5 the generator took 18 cores and still ran 21 s late, and writes fell to
770 a second by the end, so that run shows little of Pail. Reads suffer more than writes, and
[a cluster that is short of CPU](overload.md) may answer few of them for as long as the load lasts.

### The whole fleet

Scale 1 at 1cbfa37, for 670 s: 200 ingesters on 20 machines of 6 cores, and 60 query nodes on 20 of 8, in three zones. Another 24 machines of 4 cores
held the stand-in and the generators. [The report](../docs/results/scale-1.json) has 1,425,000 checked answers and an audit of 12,000 strong reads, with **no violation**.
It made 1,670 PUT + LIST and 2,075 GET a second, faults included, against targets of 2,000 and 4,000. It is one run, and the [seventh attempt](full-scale.md).

| Phase | Seconds | Write then read, p99 and p99.9 | Acknowledgement, p99 | Rule, p99 | Cores | GB | Timed reads given up |
|---|---|---|---|---|---|---|---|
| **Steady** | 200 | **384 ms**, 629 ms | 362 ms | 31 ms | 88 | 157 | 0 |
| **A machine lost every 10 s** | 140 | **444 ms**, 1.2 s | 414 ms | 52 ms | 103 | 192 | 0 |
| Two machines paused for 15 s | 40 | 13 s, 15 s | 8.9 s | 7.7 s | 104 | 216 | 0 |
| Two clocks 5 minutes off, for 20 s | 30 | 393 ms, 515 ms | 367 ms | 40 ms | 100 | 207 | 0 |
| Four machines cut from the rest for 30 s | 70 | 2.1 s, 12 s | 795 ms | 980 ms | 116 | 285 | 0 |
| A zone lost, and back empty after 20 s | 70 | 22 s, given up | 1.2 s | 21 s | 137 | 326 | 0.2% |
| A third lost across all zones, the same | 120 | given up | 10 s | given up | 138 | 374 | 9% |

![Scale 1, steady and then under faults](../docs/images/scale-1.svg)

The targets for the main job are met when steady and under kills. **The larger faults cost far more than they should.**

- After a zone or a third is lost, the query machines that are left are full. The zone's p99 was still 10 s when the third was lost, 70 s later. From then it took 100 s to
  fall under 5 s, and it was 1.7 s when the run ended. 67 of 16 million writes were given up.
- In the pause, clients waited on the paused nodes themselves, which had a tenth of their writes.
- The p99 is 160 ms worse than at scale 0.1 on one machine, [probably because of the tunnels](full-scale.md#runs-5-to-7-the-same-faults-three-times).

The generators used at most 1.3 of their machines' 4 cores, and kept their rate. Their lag was 42 ms at p99, and 205 ms for the worst. It counts in every figure above.

### The curve

| Scale | Nodes | Where | Commit | Write then read, p99 | Cores | GB | PUT + LIST | GET | Dollars a month |
|---|---|---|---|---|---|---|---|---|---|
| 0.01 | 2 + 2 | one machine, 3 minutes | before 5c94ed3 | 416 ms | 0.66 | 1.1 | 20 | 7 | 270 |
| [0.1](../docs/results/scale-0.1.json) | 20 + 6 | separate machines, 200 s | 1cbfa37 | 330 ms | 5.8 | 12 | 169 | 47 | 2,200 |
| [1](../docs/results/scale-1.json) | 200 + 60 | separate machines, the first 200 s | 1cbfa37 | 384 ms | 88 | 157 | 1,670* | 2,075* | 23,800* |

\* Over the whole run, with its faults. Dollars are for requests alone, at S3's list prices, extrapolated to a month.

**Cores for each unit of load at scale 1 are 1.5 times those at 0.1, against a target of 1.3.** The machines were of the same sizes, but not the same ones. The two runs
before, a few commits earlier, took 75 and 77 cores, which would be 1.3 times. The growth is in the query nodes, whose largest services are larger, and which follow ten times
the lanes and ask ten times the shards.

### A thousand nodes

765 ingesters and 240 query nodes at 1cbfa37, each limited to one thread of Go. They shared 280 cores on 35 machines: **a core for each could not be had.**
The load was scale 0.1. It is [one run](../docs/results/thousand-nodes.json), and it **did not recover**, so it has no audit. None of its 19,900 checked answers was wrong.

| | |
|---|---|
| Started together, until all are ready | 7.2 s, for 10,800 PUTs and 17,000 GETs |
| An idle ingester | 66 MB, against a target of 60 |
| Write then read, p99, in the first 30 s of load | up to 14 s, while shards split and moved |
| The same in the next 40 s | 324 to 430 ms, on 53 to 63 cores |
| 300 killed at once, and back after 30 s | reads failed from 30 s on, then writes too, and no strong read was answered even after the load had ended |

[The journal](full-scale.md#a-thousand-nodes) says what is known: no checkpoint was written for a minute, and then the stand-in ran out of open files. The largest cluster that has been through such a loss is the 260 nodes above.

## Scenarios and faults, from 9094751 to c771f6d

**Of the five that ran at scale 0.1, only `third` meets its target.** They ran on separate machines, with six query nodes of two cores and 8 GiB, one after another on one store.
That had over 70 minutes of metrics throughout. Its logs and spans grew from 5 minutes in the first run to two hours in the last. [The table of runs](../docs/results/scenarios.csv) has every one that reached its report, failed ones too.

The later runs are of four builds, from near 77f9d24 to c771f6d. They had six machines for the ingesters where 9094751 had three, so some of the gain may be the machines'.

| | Target | 9094751, one run | Later runs |
|---|---|---|---|
| Steady: p99; a rule's; with a token | 330; 50; 50 ms | 305; 28; 45 | 324; 47; 72 |
| `incident`: worst p99 | about 420 ms | 11,986 | 480, 709, and 12,662 when the stand-in stopped answering |
| and the rules' | 100 ms | 980 | 213, 231, 12,412 |
| `backfill`: worst p99; the rules' | about 415; 100 ms | 2,145; 193, and the fleet got 429 | 575; 171, and nobody got 429 |
| `zone`: worst p99 | 600 ms | 5,845 | 831, 741, both as the zone came back |
| `third`: recovered after | 20 s | not valid: a node was missing | **4 s, 7 s** |
| `queriers`: recovered after | 15 s | over 120 s, but a node failed to restart | [52, 31 and 68 s](replacing-query-nodes.md) |

In the scenarios' steady minutes a rule's p99 was 47 to 76 ms. An incident takes the cluster's memory from 23 GB to over 40, which is within the nodes' limits.

`overload` ran only at scale 0.05, on one machine and a new store, once for each build. Both d639f55 and 9094751 met it, and [the older did better](scheduler.md#overload-and-backfill-at-scale-005), at `backfill` too.

In [the simulation](simulated-cores.md), `third` recovers within 20 s at 12, 48, 260 and 1,000 nodes. `overload` has met its target at 12 and 48. At 260 it did not, at aca412b: reads went on at 74% and it recovered
after 20 s, from a capacity at which many searches were already being given up. At 1,000 it has not been run to its end.

At a4836a3, in three zones, on a store in its first minutes. These are p99s of write-then-read, in ms. Nothing was given up.

| Flags | Target | Scale 0.1: one run of 120 s, on a machine that had other work | Scale 0.04, with 21 + 6 nodes: three of 180 s, each on 8 cores |
|---|---|---|---|
| none | 300 | above | 280, 282, 276 |
| `--kill-every 10s --aim flushers,readers` | 400 | 302 | 296, 295, 307 |
| `--pause-every 20s --aim flushers,readers`, for 15 s each | | 362, and 595 in the worst 10 s | 276, 285, 296 |
| `--profile together` | 500 | 322 | 346, 319, 319 |
| `--profile narrow` | 1,000 | 483, for $4,310 a month | 536, 671, 566 |

**Since the scheduler, nodes that share their cores do worse.** Here are 27 nodes and the generator on 8 cores, at scale 0.04, in runs of about a minute. Nothing was wrong.

| | 9094751 | b5f5c28, beside it | b5f5c28, while tests ran on other cores |
|---|---|---|---|
| Kills | 287, 283 | 1,138, 367 | 1,041 |
| `together` | 318 | 819 | 2,041 |
| `narrow` | 533 | 787 | 2,808 |

The generator itself ran late in the worst of them. Each node's scheduler takes all the cores that it sees for its own, and a node now flushes all its due shards at once. We suspect that, but have
no profile. These three have not been run on this build at scale 0.1, or on an aged store.

At a4836a3, pauses show at p99.9, which goes from about 350 ms to about 570. That is what the generator's health check takes to leave a paused node.
The same load makes [the same requests on 12 ingesters and on 200](flushers.md#measured).

## Every ingester flushing alone

One run of 120 s at e2964fe, with 200 ingesters at scale 0.1, held: 1,650 puts a second, a backlog of at most 19 epochs, a p99 of 547 ms, 21 cores and $23,800 a month.

## 894e8c1f against b2bf69e

On a new store, by turns for three minutes each, today's build waits about as long and costs as much as b2bf69e. The machine's CPUs waited 113 s for their host in that one's first run, and 46 s in this one's last.

| | b2bf69e | 894e8c1f |
|---|---|---|
| Write then read, p99, ms | 293, 280, 285 | 279, 276, 280 |
| Cores | 7.2, 6.5, 6.8 | 6.9, 6.9, 7.7 |
| Memory, GB | 9.5, 9.5, 10.0 | 9.3, 9.5, 9.2 |
| Dollars a month | 2,188, 2,141, 2,209 | 2,142, 2,141, 2,139 |

## The aged store at aca412b and 8170ebf0

These are three runs at aca412b, on one machine. All began from one saved store, 70 minutes old, so their past was not new each time, and they are shorter than the ten minutes that a published run should have.
In the third, the machine's CPUs waited 5,800 s for their host, against under 10 s in the others. Nothing was given up.

| | Target | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| **Write then read**, p99 | 300 ms | **279** | **282** | 980 |
| Dollars a month | 2,600 | 2,237 | 2,237 | 2,252 |
| Busy cores: **a miss** | 6.4 | 8.0 | 7.9 | 10.8 |
| Memory, GB: **a miss** | 20 | 26.2 | 26.6 | 26.0 |
| Acknowledged to visible, p99 | 1,000 ms | 114 | 119 | 356 |
| Rule, p99: plain, with a token, strong | 50, 50, 400 ms | 14, 18, 279 | 13, 18, 272 | 316, 197, 1,094 |
| Trace by id, panel, log search, p99 | 250, 500, 1,000 ms | 140, 50, 268 | 140, 47, 254 | 433, 410, 795 |

The ingesters take 3.3 of the cores, mostly to decode requests. The query nodes have 23 of the 26 GB, since both replicas cache 70 minutes of metrics.

Later builds have run only on a new store. These are three runs of each, by turns:

| Commit | Write then read, p99, ms | Cores | GB | Dollars a month |
|---|---|---|---|---|
| 8170ebf0 | 276, 283, 278 | 7.3, 6.8, 6.7 | 8.8 | 2,130 |
| 2816f862 | 264, 268, 261 | 5.4, 5.2, 5.4 | 8.5 | 2,380 |

By turns with the runs of 41e36eb9 in the manual, and from the same aged store, 8170ebf0 had a p99 of 279, 282 and 280 ms, on 8.6, 8.4 and 8.9 cores and 21.6, 20.7 and 21.1 GB, for $2,400 a month.

## The whole fleet, up to 9c8b5b76

**Pail could not be relied on to carry the whole fleet.** Of two runs, one held at 1.1 s for four minutes, against a target of 380 ms, and did not get over the loss of a third of its nodes. The other collapsed with no fault.

The first is a run on a new store, with the nodes of 9bebe7b2: 198 ingesters and 48 query nodes, on 66 separate machines with 336 cores. Some hosts took over half of a machine's time, and some generators ran late, which counts in the figures.

| What happened | Seconds | Write then read, p99, ms | In the worst 10 s | Given up |
|---|---|---|---|---|
| A cold start under the whole load | 60 | 7,500 | 14,633 | nothing |
| Steady | 90 | **1,089** | 1,520 | nothing |
| A machine lost every 10 s, six times | 100 | 1,156 | 2,605 | nothing |
| A zone lost for a minute | 150 | 5,729 | 15,928 | nothing |
| A third of the nodes lost for a minute | 170 | given up | given up | a tenth of the timed reads, and no write |

It took 104 cores, about 110 GB while steady, and $8,450 a month in requests. The audit passed once the load had ended. Of 1.3 million answers none was found wrong, and 877 could not be judged.
On other hosts, f59e5ae1 had 452 to 586 ms while steady.

The second run had the same numbers of nodes, of 9c8b5b76, on other machines. Two slow ones shared a part of the largest service, and filled up as the rules' windows grew. Retried panels then filled the others.

| What happened | Seconds | Write then read, p99, ms |
|---|---|---|
| A cold start under the whole load | 0 to 30 | 5,505 to 12,918 |
| Steady | 30 to 90 | 811 to 1,397 |
| Still with no fault | 90 to 150 | 6,022 at 110 s, and reads given up from 140 s |
| A third of the nodes lost for a minute, and back | 150 to 320 | writes given up too, and no recovery |
| All query nodes replaced | 320 to 420 | no recovery, with each segment read over 20 times |

Of 821,492 answers none was found wrong, but 87,258 could not be judged, and the audit did not end.

**No run on an aged store has held**, in part because the generators failed. At f59e5ae1, 1,014 nodes were ready in 3.6 s and had 566 ms at best at scale 0.3, but **did not recover from losing 371**.
A partition has not been run at this scale on this design. [The journal](uneven-fleet.md) has the layout, and what is known of the causes.

## Against b2bf69e

Three runs of each by turns, on a new store.

| Load | Commit | Write then read, p99, ms | Cores | GB | Dollars a month |
|---|---|---|---|---|---|
| Scale 0.1 in three zones, 60 s | b2bf69e | 279, 285, 287 | 7.5, 6.9, 7.1 | 8.7 | 2,270 |
| | 5df37e52 | **256, 258, 256** | 5.9, 5.3, 5.5 | 8.1 | 2,370 |
