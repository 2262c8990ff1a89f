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
2. **Ingesters run it** for the shards that nobody holds, and merge those (`compact/fallback.go`). Each has a run of neighbouring shards, and reads each commit once for all of them.
3. **A new query node works in one order** (`cluster/recovery.go`): the shards that nobody serves, then flushes, and then second replicas. At first an eighth of the shards had their turn at a time, which [lost](#the-pace-of-a-return).
4. **A replica that serves no longer waits for one that loads** beside it.
5. **Ingesters merge metrics eagerly,** so that a new replica has few blocks to warm from.
6. **No write is refused for the backlog that a new replica finds.**

Later came [reading by sections](#why-loading-read-the-segments-13-times) and [the drain](#a-backlog-that-forms-all-the-same). Nothing new is stored, and commits, tokens and proposals are as they were.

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

Two changes followed. Merges of logs and spans wait while any shard's flushes are late, and rows from before a replica had loaded no longer count against their tenant.
They were not enough. In a second run, on seven cores of a machine with a load of 60 to 145, writes alone took 1.25 of the ingesters' two cores, and up to a fifth was stolen. The ingesters were often starved, and so stopped flushing:
the backlog was 93 epochs after 7 minutes and 399 after 22, and an acknowledgement's p99 was 0.5 to 2.8 s. That store then served to try the drain.

## Why loading read the segments 13 times

On the whole fleet a third that came back read the segments 13 times in one 10 s, and replaced nodes over 20 times for minutes. The code has three causes.

1. **A reader read all of an old segment** once one node wanted four even shares of it, which is a twelfth at 48 nodes. With the gaps of up to 512 KiB that a get bridged, two shards were enough.
2. **Second replicas of metrics loaded their tails,** so a return had every zone read the last 35 s whole. That is 10.5 times in 10 s, and with the usual 2.3 it makes the 13.
3. **After an eviction each node read for itself,** across those gaps, once for each replica that had drifted from the others. That is the collapse behind a long backlog.

Now a second replica waits for the flush, whatever its signal. A reader keeps runs of sections, and reads only those that it lacks. With them it reads what the zone's other loaders of that signal will ask for, going by the roster and the watermarks.
Gaps are 128 KiB at most. `pail_segment_read_bytes_total` counts the bytes by cause.

`TestTheFleetLoadsACommitWithFewBytesAndFewRequests` has 48 readers load one commit of 2.3 MB in 171 shards. It is the newest commit, which every shard lacks. The mean one of a tail is lacked by half.

| Nobody serves | Times read, before | Now | Gets, before | Now |
|---|---|---|---|---|
| Any shard | 3.03 | 2.77 | 8 | 6 |
| Those of metrics | 3.18 | 0.52 | 14 | 3 |
| A ninth, as after a lost third | 2.15 | 0.42 | 13 | 16 |
| One of each signal | 0.05 | 0.05 | 3 | 3 |

On real processes, `--scenario third,queriers --scale 0.03 --queriers 9 --ingesters 9 --largest 0.4 --age 0 --minute 30` on seven cores, once:

| | Recovered, s | Segments read: in calm; in the worst 10 s; over the scenario | Given up |
|---|---|---|---|
| A third lost | 1.9 | 2.1; 2.9; 2.2 | 0 |
| Its return | no p99 over 441 ms | 2.1; 2.2 | 0 |
| All query nodes replaced | **15.9** | 2.1; **12.0**; 3.2 | 0 |

**When all are replaced, each zone still reads most of the tail,** since its shards are scattered through every segment, and here a segment has only eight sections. So those bytes are read about five times in all.
One reader for all zones would make that 3.3, and move 7 GB between zones for the whole fleet. That is cheap, but Pail promises that rows cross only through the bucket. Exact ranges would take 171 gets for each commit, or 500,000 in all.
After a lost third, the fleet's loaders make about 7,000 gets a second for a few seconds, by the table. That is more than S3 promises under one prefix, and no fewer than before.

The token reads that took 9 s for 100 s after the return were not reproduced, here or in two later runs of the fleet. Their cause is not known.

## The pace of a return

An eighth of the shards at a time was chosen where twelve nodes share three cores. On separate machines it only left them idle. With 16 query nodes the worst backlog grew from 17 to 57 epochs while 45% of the CPU was free, and the ingesters stepped in.
In the whole fleet's cold start a shard went unflushed for 105 s. So flushes came to wait only until every shard was served, and each node took one second replica of each signal at a time.

**That failed on the whole fleet,** on hosts with 15 to 25% of their time stolen. All query nodes were replaced, and 25 s later all but two shards were served. Those two took 55 s, on a node with 57% stolen, and meanwhile nobody flushed.
Then everything began at once, with 57 epochs behind. Second replicas gave up waiting for flushes of two minutes, and loaded those tails at 500 MB/s. Ingesters stepped in while they were refusing writes. The rules' p99 went back to 13 to 22 s, and had not recovered after 85 s.

Now a node flushes as soon as its own shards are served, unless it is starved. Second replicas wait until its flushes, and their shard's, have caught up. Merges wait until no shard is loading.
Ingesters leave a shard that is held to its holders, however far behind it is. So a query node that serves and cannot put blocks stops its shards' flushes again, if the other replica cannot either. **This has not run on the fleet.**
Flushes and warming still have a quarter of a node's cores however many reads wait.

In that cold start, the new owners of a hot shard's parts also waited for a flush by a node that was full. A replica that is refusing scans now declines to be waited for, and the wait for one flush ends after 12 s in place of 30. Neither was measured by itself.

The outage was then played twice more on seven cores, once for each row, on a machine with a load of 70 to 120:

| Build | Outage, s | Backlog at the return, epochs | All served, s | Recovered, s | Writes given up | Read since, GB |
|---|---|---|---|---|---|---|
| Flushes, merges and second replicas begin when all is served | 1,800 | under 31 | about 40 | **100** | 0 | 18.7 |
| As it is now | 600 | 25 | about 30 | 50 | 0 | 10.3 |

In the first, merges took 30% of the full cores while flushes were late, which is why they now come last. The present build has not played 1,800 s.
That run also counted 3,440 wrong answers, all between seconds 740 and 810, when none of its query nodes was running. Those that it printed came from one dead node's port, which another program must have taken. The second run had an address of its own, and none.
Both read the segments 15 or 16 times in their worst 10 s: three zones each read a tail of a minute, in 20 s.

## A backlog that forms all the same

Query nodes now treat a backlog of over 95 s and 4,096 commits as the ingesters do (`compact/drain.go`). Metrics are loaded first. Up to 16 nodes then each flush a run of the other shards, whoever owns them, and their replicas load nothing until little is left.
A batch reads 1,024 commits ahead, across epochs. Waiting for the slowest get of each epoch would have held it to about twice real time at the fleet's rate.

The first build of that was started on the store with 399 epochs, or 6.5 GB, under the same load. The machine was as busy, and 6 to 42% of each core was stolen.

| | 220 epochs, before | 399 epochs, with the drain |
|---|---|---|
| Read from the bucket | 250 to 400 MB/s | 40 to 120 MB/s, of which 16 are new commits |
| Writes | refused 144,000 times | no refusal for room, and 427 for overload in the whole run |
| The rules' p99 under 1 s | not in 180 s | **after 330 s** |
| Logs and traces | not in 180 s | **not in 400 s,** when 20 of 35 shards were left, and the run was stopped unaudited |

So it no longer collapses, but it is slow, and three things were wrong.

- **Four of the twelve drainers never began,** since they were starved for good and had the ingesters' rule. A drainer now goes on with one core.
- **Scans of the loading metrics were refused and retried 740,000 times.** A replica that is so far behind now refuses at once, and the client waits.
- **Loading the metrics took 270 s, for a floor of about 20.** Adding rows was 14% of the CPU. The rest was calls and gets for 24,000 small commits, the collector and the retries. So ingesters that have met a shortage now leave the CPU to those that flush metrics, while those are late.

None of the three fixes has been measured against such a backlog on real processes.

A test found a fourth: a shard that failed was where every batch began, and held up its neighbours. And a flood that began with a restart was never refused, because a tail that has not loaded blames nobody. It now is, once the backlog has grown by 120 epochs.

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

So loading still goes through the zone's readers, and `shard/window.go`, the turns in `shard/cover.go` and delivery's path for old commits stay. What went is a node's reading by a record that its reader had sent it. Packs would not have replaced the last of those: the newest commits are in no pack, and a node that has lost the bucket needs a reader.

**When packs would win.** The gets grow with the square of the load, as the messages about commits do. There are four such ingesters for each flusher, so the whole fleet makes about 6,500 gets a second in an outage, under two prefixes, and S3 promises 5,500 for each.
That was not run. Beyond it, or to load a long backlog quickly, or to read the segments four times at most when all query nodes are replaced, build packs.

## Full tails still refuse a flood

The plan was that no query node's memory should refuse a write. That was built, in the commit "Stop refusing writes for the memory of query nodes", and taken back in the next, because it breaks the promise that only the tenant who asks too much is refused.

Three ingesters had three cores, and two query nodes of 512 MiB shared one. One tenant sent 288,000 lines a second for 80 s, another 6,000, and a third 2.

| | The flood's writes | Its reads | The second tenant's reads | The third's | Query nodes' memory |
|---|---|---|---|---|---|
| 9c8b5b76 | 19% refused, with the cause | all answered | all answered | all answered | 423 MiB |
| No refusal for tails | all taken | 32 of 40 refused | **25 of 80 refused** | all answered | 417 MiB |
| As it is now | 15% refused, with the cause | all answered | all answered | all answered | 432 MiB |

A full tail takes only the rows of tenants that write very little. So once a flood is let in, all others of any size lose their reads, for as long as it lasts. A backfill would likewise blind its own tenant's rules.
So the refusal stays, and leaves out what says nothing about any tenant: tails that are loading, and rows from before a replica had loaded.

## Why the return took a minute with no backlog

I expected 1 and 2 to be enough. But the query nodes' cores were full for 60 s, of which the first replicas needed a third. Nodes that had loaded their own shards went on to flushes, merges and second replicas, and the node with most to load got a quarter of a core.

With that work put off, all shards were served after 17 s, and then reads of the hot service failed again for 20 s, on a replica that had never loaded. One fetch brings a commit to all replicas of a node, and the one that served waited for its end, and so for the loading ones' adds.
After 3 s it stopped serving, and the roster then named the loading second replica first. The cause was read from the errors and the code, and a unit test shows it. No replica fell behind in the next two runs.

Then warming was left. A flushed block of metrics has a row for each series, with two points, so a replica pays for series times blocks. Shards whose blocks were over 1 MB kept up to 32 of them unmerged.

**The roofline.** The first replicas take about 37 core-seconds: 20 to warm, 7 to add the tails, and 10 to bring the bytes. Following new commits takes 0.5 of the 2.9 cores, so the floor is 15 s after the nodes' start. The run of 600 s took 24.

## Options that lost

- **Metrics flushed every two minutes** would leave fewer blocks too. But the tail to load would be three times as long, with all signals' bytes in it. Not run.
- **The tails of metrics first.** Nine tenths of the work of adding commits is for metrics already, and a second pass over the commits would cost more than the rest. Not run.
- **Handing a shard that is behind over to an ingester.** One small ingester would then hold up many large query nodes for good. So they raced, and now ingesters keep out.
- **Putting flushes off until every shard is served, however long.** One replica that could not warm then stopped all flushes, and a test of the hazards failed. They wait three intervals at most.

## Timers

One named duration was added, the four minutes for which a replica waits for a drain, and none was removed. There are two new loops: an ingester's turn in each `--compact-interval`, and a query node's look at each checkpoint.
Four thresholds went: a node's four shares of a segment, the 25 epochs from which metrics waited for a flush, and the eighth with its least of three.
Nine came: four ingesters for each flusher; two, three and five intervals for work that is put off; 4,096 commits, 16 drainers, 120 epochs, and a batch's 1,024 commits ahead and 4,096 in all. That is the wrong way round.

## What is left

- The drain has not run on the whole fleet, and nothing here on an aged store. There the old hour is warmed at the same rank as other shards' newest minutes.
- A long backlog of metrics loads slowly where commits are small. One call for many commits would mend much of that.
- If no block can be written, or a chunk panics, a swamped shard refuses reads for four minutes before it loads.
- Shares go by the number of shards and not by their bytes. A store that has never had three query nodes has three shards, so only three ingesters can help.
- Ingesters do not purge deleted rows or mend holes. Those wait for a query node.
- Ingesters that share their cores slow each other's writes when they flush, since the scheduler of one process cannot give way to another.
- A query node whose loaded tail fills up still flushes that shard from the bucket by itself.

## A narrow store looked like lost segments

A reader gave up once its reads of segments had been unanswered for 1.5 s, so that its askers would go to the next. On a narrow store the reads were only queued, and the next reader added to the queue.
CI found that. In virtual time, 20 nodes read each byte 3 to 10 times in a sixth of 192 runs, where they had always read it 2 times at most.

| The reader gives up | On a narrow store | Beside a node that has lost the segments |
|---|---|---|
| Never | 1.9 times at most | 49 of 112 runs fail |
| Only if a later read of some record has been answered | 2.0 | 110 of 240 fail, since no such read may come |
| **Only if it reads the commit's record again, and that is answered first** | 2.0, in 336 runs | none of 240 fails |

The whole fleet's two failed replacements ran without this. It may have had a part in them, since their stores were full too. That is not shown.
