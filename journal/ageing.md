# Ageing a store for the benchmark

## The problem

Most figures were of a store's first minutes, and an hour changes them ([aged-store-costs.md](aged-store-costs.md)). Six runs by turns of over an
hour each are too slow. So the past has to be loaded quickly, for any version, and leave the store as the hour would have.

## What was chosen

Writing blocks directly would be quickest, but would tie the benchmark to one version's formats and to my idea of what its compaction does. So the
past goes through the public API. Reading the product showed four ways in which a plain fast load would leave another store. I built for them without first trying the plain load.

| A fast load would | So |
|---|---|
| flush many minutes at once. Such blocks are too wide for the first tier, or large enough never to merge | nodes flush every 3 s meanwhile, and the writes wait for `pail_compaction_backlog_epochs` |
| leave the metrics tail with runs that are sealed by the clock, so that one would hold the whole hour; and leave the heap at its peak | every node is restarted, and loads its cache from the blocks in runs of 15 minutes |
| end with a pause, in which every shard looks idle and merges its newest blocks early | the writes go on in real time while the merges finish |
| leave the cache of blocks empty | the load's log and trace queries are asked meanwhile |

The history is the same ledger, begun earlier. A stretch of 15 s has exactly the rows of its 15 writes, so every check reaches into the past unchanged.
Nothing is compressed, and remote write's snappy is one literal. The generator then takes about a sixth of the CPU, and the nodes most of the rest.

My first rehearsal asked 16 queries at once. A record of the pages read showed that 4,517 reads went to the second owner then, and none
in the next 90 s of the real load. Now each query node is asked one at a time.

## How long it takes

Scale 0.01, version 3bb1091, on four cores that were also doing other things:

| `--age` | Rush | Settling | Age in the end |
|---|---|---|---|
| 70m | 489 s | 292 s | 78 minutes |
| 63m | 382 s | 215 s | 68 minutes |

The aim was 5 minutes at scale 0.1 on 32 cores. I did not run that, and do not expect it. The rush costs about 0.3 core-seconds for each second of
the fleet at scale 0.01, which at 0.1 is 6 minutes of all 32 cores. And a node merges one run at a time, on one core. Here one node did all the merges and was still at
them when the rush ended. At scale 0.1 each of six has 1.7 times as much, so expect a quarter of an hour.

## Against a real run

Both are 3bb1091 at scale 0.01 with seed 7, on `stalls`, with every process on the same two cores while it was measured. The real run lasted 73 minutes.
Its 112,939 answers were right, and so were the aged run's 5,248.

The blocks, at 69 minutes in the real run and 68.4 in the aged one:

| | Real | Aged |
|---|---|---|
| Metrics: merged | 5, of 31 to 34 MB and 13 to 15 minutes | 4, of 37 to 44 MB and 16 to 19 minutes |
| as flushed; of late rows alone | 22; 3 | 9; 0 |
| in all | 275 MB, 1.67 bytes a sample | 210 MB, 1.29 |
| Logs: merged | 6, of 346 to 424 MB and 12 to 14 minutes | 4, of 448 to 524 MB and 15 to 17 minutes |
| as flushed; of late rows alone | 8; 4 | 13; 0 |
| in all | 2,413 MB, 39.1 bytes a line | 2,311 MB, 37.9 |
| Traces: merged | 2 of 132 and 143 MB, and one of 402 MB in the second tier | 4, of 171 to 184 MB |
| as flushed; of late rows alone | 14; 3 | 6; 0 |
| in all | 747 MB, 45.2 bytes a span | 737 MB, 45.0 |

| | Real, at the aged run's age | Real, its last 3 minutes | Aged |
|---|---|---|---|
| Merged meanwhile | nothing | 143 MB | nothing |
| Memory, median | 4.47 GB | 4.55 | 4.42 |
| Tails and cached metrics | 0.63 GB | 0.68 | 0.74 |
| Cached pages of blocks | 1.8 GB | 1.8 | 1.8 |
| Cores, in all | 0.72 | 0.81 | 0.67 |
| Those of the query nodes | 0.40 | 0.47 | 0.34 |
| PUTs, and GETs, a second | 18.1, 15.9 | 18.1, 19.3 | 18.1, 10.7 |
| Acknowledgement: the median of the p99s of each 10 s | 410 ms | 419 | 401 |
| Write then read, likewise | 413 | 415 | 394 |
| Visible, likewise | 62 | 63 | 42 |
| Rule, likewise | 30 | 32 | 25 |
| Panels: the mean, and the bucket of the p99 | 9.1 ms, 100 | 8.1, 100 | 6.4, 50 |
| Log queries, likewise | 54, 1,000 | 57, 750 | 40, 500 |
| Traces by id, likewise | 17, 200 | 17, 150 | 12, 150 |

The timeline has only four classes, so the last three rows are from the nodes' own histograms, and include probes and reads by token.

**Memory and the main job agree within 5%.** The rest is kinder to the aged store: by 15% in the query nodes' cores, by a third in GETs, and by about 30% in the
mean time of the longer queries. It is one run of each, on a shared machine. The causes that I can see:

- The past has no writes that are sent twice. In the real run those make tiny blocks of late rows, and widen the others. Those count among a merge's
  32 inputs, and its flushes are many, so its merges come sooner and make smaller blocks. That kept its blocks of traces under the size at which they merge no more.
- The two were at different points of the 16-minute round of merges, which explains the unmerged blocks, and most of the metrics' bytes.
- The real run's cache held an hour of pages of blocks that had since been merged. Later versions forget those, so the gap in GETs may be smaller for them.

The aged run's highest memory, 4.98 GB, was in its first seconds, just after its last merge. The real run's highest was 4.78.

## Making it lighter and quicker

At scale 0.1, `--age 60m` took 23 minutes and 90 GB, of which the stand-in held 57.

**Time.** I profiled a rush of 9094751 at scale 0.01 on four cores. The cores were never idle. In its first 35 s, the processes used:

| | Core-seconds | Mostly on |
|---|---|---|
| Query nodes | 57 | flushes, and then merges |
| Ingesters | 49 | decoding and encoding rows |
| Generator | 17 | |
| Stand-in | 7 | |

So four fifths is the work that Pail does for any row, and a generator that cost nothing would save an eighth. Thirty minutes of past took 157 s of rush and 117 s of settling.
At that rate, 70 minutes at scale 0.1 need over 7 minutes of 32 full cores before the settling. I left the rush as it is.

What can be saved is doing it again. A list of scenarios shares one cluster, and `--saved-store` keeps a store for later runs. Its rows stay at the times at which they were written, and there were three ways to meet them:

| Way | |
|---|---|
| Fill the gap up to the present | That is what `--history` does. After an hour it costs as much as ageing |
| Let the fleet run in the past | The nodes choose what to cache and merge by their clocks, so it would be another store |
| Set every process's clock back | Chosen. The promise checker already builds Pail with a clock that can be set. It needs the source, not a binary |

A run from a saved store still settles for 90 s, since the nodes' caches are empty. I have not compared its figures with those of a freshly aged one.

**Memory.** The stand-in could already keep everything in files, but then each PUT writes one, and a busy disk would show in the main job's p99. Now it keeps the newest objects in memory, and
one goroutine moves the oldest to files. Segments die young, so in the measured load only blocks should reach the disk. In the run above, with 0.8 GB allowed, its peak up to the last seconds of the rush was 1.4 GB.
