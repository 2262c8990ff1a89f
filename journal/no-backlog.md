# No backlog forms

## The problem

After ten minutes without query nodes, 9c8b5b76 read 74 GB for a backlog of 5, gave up 46,157 writes, and had not recovered three minutes later.
Only query nodes flushed, so the backlog grew with the outage. [Timers and thresholds](bugs/recovery-3-a-long-backlog-keeps-reads-out.md) had not mended that, and could not:
a GB of segments takes about 40 core-seconds to flush and 10 to load, so at half of capacity a backlog drains about three times as fast as it formed, at best.

## How it was measured

All runs had real processes on **six cores** of an AMD EPYC whose other cores were busy, with a load average of about 100. The stand-in had one core and the generator one.
Nine ingesters of 600 MiB had two, and twelve query nodes of 1.5 GiB had three, **one of which was also the ingesters'.** The load was scale 0.03 on `stalls`, in three zones: 8 MB/s of segments, 30 commits a second, and about 55 shards.
In calm the ingesters took 1.0 cores and the query nodes 1.5. The store was a minute old when every query node was killed, so the caches had only the outage to warm.

"Recovered" is the end of the last 10 s in which the rules' p99 was over 1 s, counted from the query nodes' start. **Each row is one run.** `pail-lab bench --scenario outage` plays the same event.

## What was built

1. **A flush is a job without state** (`shard/flush.go`). It takes keys and epochs, and reads from the bucket what memory does not have.
2. **Ingesters run it** for the shards that nobody holds, or that are 95 s behind, and merge those that nobody holds (`compact/fallback.go`). Each has a run of neighbouring shards, and reads each commit once for all of them.
3. **A new query node works in one order** (`cluster/recovery.go`): the shards that nobody serves, and then an eighth of the shards at a time are flushed and get second replicas.
4. **A replica that serves no longer waits for one that loads** beside it.
5. **Ingesters merge metrics eagerly,** so that a new replica has few blocks to warm from.
6. **No write is refused for the backlog that a new replica finds.**

Nothing new is stored, and commits, tokens, proposals and the messages between nodes are as they were.

| Build | Outage, s | Recovered, s | All shards served, s | Writes given up | The rules' worst p99 after that, ms |
|---|---|---|---|---|---|
| 9c8b5b76 | 600 | over 180 | not in 180 | 46,157 | |
| 1 and 2 | 180 | 60 | about 55 | 0 | 134 |
| And 3's first step | 200 | 50 | 17 | 0 | 163 |
| And all of 3, and 4 | 360 | 50 | 36 | 0 | 208 |
| And 5 | 600 | 30 | 24 | 0 | 661 |
| And 6, but only for tails that had yet to load | 1,800 | **over 180** | not in 180 | **16,021** | |

In place of 6, the builds of the four middle rows had no refusal for full tails at all. In the first of them, ingesters also flushed the shards that were loading.
No answer was wrong, and every audit ended but those of the first and last rows. The outages differ, and placement is partly chance, so the rows show no gain of under 20 s. The gains of 3's second step and of 4 were not measured apart.

## The run of 30 minutes failed

The backlog stayed at about 20 epochs for 13 minutes. Then the first large merges of logs came due, the ingesters' two cores were full, and it wandered between 25 and 70. Merges and flushes had equal shares, and 600 MiB made each merge into many small ones.
From minute 24 on, the hypervisor took up to 45% of those cores, and an acknowledgement's p99 was 2 to 5 s. The ingesters rightly stopped flushing, and the query nodes came back to 220 epochs, with a fifth of their cores stolen for the first minute.

**With such a backlog the old collapse is still there:** 250 to 400 MB/s were read, for three minutes and more. Writes were refused 144,000 times, half for CPU and half for room. Most came from 110 s after the return on, which fits tails that had loaded the backlog and then blamed its tenant. The counters do not tell that from full write buffers.

Two changes followed, and **neither has been measured on real processes.** Merges of logs and spans wait while any shard's flushes are late. Rows from before a replica began no longer count against their tenant.
The run must be repeated. It also shows what packs would still be good for: a backlog that forms all the same.

## What an outage costs the ingesters

| During the outage | Backlog, epochs | Cores | Gets a second | Bytes read for each written | Memory of all nine, GB | Acknowledgement's p99, median of each 10 s |
|---|---|---|---|---|---|---|
| 9c8b5b76 | 313, and rising | 0.93 | 69 | 0 | 0.8 | 327 ms |
| Each shard reads for itself | 47 to 66 | 1.5 | 2,500 | 4.8 | 1.1 | not measured |
| One read for a run of shards | 17 to 25, after at most 42 | 1.55 | 490 | 1.6, and the merges' | 1.4 | 335 to 399 ms |

Of the 0.6 cores, 0.33 are encoding, about 0.1 merges and under 0.1 the gets. Encoding is the floor, since it is what the query nodes would have done.

**In calm it costs nothing.** Each ingester wakes once in 30 s and looks at the checkpoint that it has. The ingesters took 1.04 cores before and 0.99 after, with 138 and 140 puts and 168 and 174 gets a second, which is noise.
The simulation checks that they read no segment and write no block.

## Packs were not built

A pack would be a lane's last few seconds in key order, written by its flusher, so that one ranged get brings a shard's rows of many commits. The plan was to build them first.
Flushes of single shards do need them, as the table shows: each makes two gets for every commit, and they barely keep up. But shards lie side by side in a segment, so a node that takes neighbours needs the same two gets for all of them.

| | Packs, inferred but for a sketch's cores | One read for a run of shards |
|---|---|---|
| Ingesters' cores in the outage | 0.3 to 0.4 more, without merges and with metrics flushed every 100 s | 0.6 more, with merges |
| Gets a second, here; for the whole fleet | under 100; about 1,000 | 420; about 6,500 |
| On the return | They would save up to 6 of the first 42 core-seconds, or 2 to 3 s | Segments are read about five times |
| In calm | A third upload of every byte. If they are written only when something is behind, replacing all query nodes finds none | Nothing |
| What must know of them | The sweeper, deletions, repairs, `fsck` and backups | Nothing |

So loading still goes through the zone's readers, and `shard/window.go`, the chaser in `shard/cover.go` and delivery's path for old commits stay. Packs would not have replaced the last of those: the newest commits are in no pack, and a node that has lost the bucket needs a reader.

**When packs would win.** The gets grow with the square of the load, as the messages about commits do. There are four such ingesters for each flusher, so the whole fleet makes about 6,500 gets a second in an outage, under two prefixes, and S3 promises 5,500 for each.
That was not run. Beyond it, for a backlog that forms all the same, or if reading the segments four times at most matters on the return, build packs.

## Full tails still refuse a flood

The plan was that no query node's memory should refuse a write. That was built, in the commit "Stop refusing writes for the memory of query nodes", and taken back in the next, because it breaks the promise that only the tenant who asks too much is refused.

Three ingesters had three cores, and two query nodes of 512 MiB shared one. One tenant sent 288,000 lines a second for 80 s, another 6,000, and a third 2.

| | The flood's writes | Its reads | The second tenant's reads | The third's | Query nodes' memory |
|---|---|---|---|---|---|
| 9c8b5b76 | 19% refused, with the cause | all answered | all answered | all answered | 423 MiB |
| No refusal for tails | all taken | 32 of 40 refused | **25 of 80 refused** | all answered | 417 MiB |
| As it is now | 15% refused, with the cause | all answered | all answered | all answered | 432 MiB |

A full tail takes only the rows of tenants that write very little. So once a flood is let in, all others of any size lose their reads, for as long as it lasts. A backfill would likewise blind its own tenant's rules.
So the refusal stays, and leaves out what says nothing about any tenant: tails that are loading, and rows from before a replica began.

## Why the return took a minute with no backlog

I expected 1 and 2 to be enough. But the query nodes' cores were full for 60 s, of which the first replicas needed a third. Nodes that had loaded their own shards went on to flushes, merges and second replicas, and the node with most to load got a quarter of a core.

With that work put off, all shards were served after 17 s, and then reads of the hot service failed again for 20 s, on a replica that had never loaded. One fetch brings a commit to all replicas of a node, and the one that served waited for its end, and so for the loading ones' adds.
After 3 s it stopped serving, and the roster then named the loading second replica first. The cause was read from the errors and the code, and a unit test shows it. No replica fell behind in the next two runs.

Then warming was left. A flushed block of metrics has a row for each series, with two points, so a replica pays for series times blocks. Shards whose blocks were over 1 MB kept up to 32 of them unmerged.

**The roofline.** The first replicas take about 37 core-seconds: 20 to warm, 7 to add the tails, and 10 to bring the bytes. Following new commits takes 0.5 of the 2.9 cores, so the floor is 15 s after the nodes' start. The run of 600 s took 24.

## Options that lost

- **Metrics flushed every two minutes** would leave fewer blocks too. But the tail to load would be three times as long, with all signals' bytes in it. Not run.
- **The tails of metrics first.** Nine tenths of the work of adding commits is for metrics already, and a second pass over the commits would cost more than the rest. Not run.
- **Handing a shard that is behind over to an ingester.** One small ingester would then hold up many large query nodes for good. So they race, and the ingester gives way when the watermark moves.
- **Putting flushes off until every shard is served, however long.** One replica that could not warm then stopped all flushes, and a test of the hazards failed. They wait three intervals at most.

## Timers

The named durations in `internal/` are as many as before: none was added and none removed. There is one new loop, an ingester's turn in each `--compact-interval`.
The new thresholds are four ingesters for each flusher, an eighth of the shards and at least three, and three intervals. A second replica of metrics now waits for a flush from 25 epochs on, and not from 45.

## What is left

- None of this has run on the whole fleet, on an aged store, or after a lost third. On an aged store the old hour is warmed at the same rank as other shards' newest minutes.
- The cores stay full for two minutes after the return, while second replicas load and the merges catch up. A shard has one replica for that long.
- Placement gives the first nodes to join up to four times their share, and moves shards that are nearly loaded. By the logs, that is much of why the run of 360 s took longer than that of 600.
- Shares go by the number of shards and not by their bytes. A store that has never had three query nodes has three shards, so only three ingesters can help.
- Ingesters do not purge deleted rows or mend holes. Those wait for a query node.
- If the ingesters have no CPU to spare, a backlog forms as before, and it drains no faster. Query nodes that flush from the bucket still read for each shard by itself, and should share a batch as the ingesters do.
