# Warming a new replica sooner

## The problem

On [the whole fleet](where-the-time-goes.md), a new replica took 5 to 45 s to warm six minutes of metrics.

That was repeated on real processes: all signals at scale 0.02, whose 1.2 million series are one shard, and two query nodes of two cores each. Both were killed under load, with at least six minutes stored.
In the next ten seconds, warming took 55% of their CPU, flushes 15%, adding the tails 6% and the collector 2%. So **warming waits for nothing but its own work.** It already goes before flushes when no replica serves.
The log's figure for a second replica also includes the hour that it copies from the first, which was 1 to 6 s here.

A replica pays about 0.6 µs for each row, and a flushed block has a row for each series. Decoding the columns is 40% of that, the two points 15%, and matching the labels 10%.
Making each series once, which is the floor, takes about a quarter of the whole.

## The options

**Cheaper rows: lost.** The labels of a dozen row groups do not fit in the processor's cache, so the reader kept only their suffixes, and changed one set in place. The time moved from the decoder to the reader.
`BenchmarkFleet` went from 8.7 to 8.0 µs a series in one run, which is near the noise. The commit is dbdc9bc6, on the branch `slow-suffixes`.

**Fewer rows: kept.** Ingesters already merged metrics as soon as there were four or five blocks, but query nodes waited for 32 unless the blocks were under 1 MiB. Now both merge such blocks of the first tier early, and the switch is gone.
Smaller blocks merge eight at a time, as they did on query nodes.

Each cell has the two nodes of one replacement. The runs could not go by turns, since each build needs six minutes to leave its own blocks. Other tests shared the cores, so CPU is the steadier figure.

| Blocks | Seconds of CPU to warm | Until the first replica had warmed, s |
|---|---|---|
| Waiting for 32 | 9.3, 9.3 | 7.1 |
| | 11.2, 11.1 | 10.7 |
| Merged early | 4.8, 4.9 | 4.6 |
| | 6.0, 5.4 | 5.8 |
| | 3.8, 3.8 | 4.2 |

## What it costs

Merges of metrics took 3.7% of the query nodes' CPU over four calm minutes. By [the earlier figure](metrics-cache.md) for a merge of 32, they took about 2% before. That was not measured again.
The planner's model of twelve hours says what it does to the store:

| | Scale 1, before | Now | In every tier | Scale 0.1, before | Now |
|---|---|---|---|---|---|
| Rewrites of a sample | 1.89 | 2.59 | 3.32 | 1.92 | 2.95 |
| Bytes written for each that is flushed, of all signals | 1.84 | 1.93 | 1.98 | 2.05 | 2.16 |
| Live blocks | 14,910 | 13,568 | 12,943 | 2,971 | 2,638 |
| A shard's blocks in the last hour, mean | 29.0 | 25.6 | 22.9 | 28.3 | 25.1 |

At scale 0.001 nothing changes. The first two of the early runs had blocks from a build that merged early in every tier, and the last from the one that was kept. Later tiers do nothing for warming, so they wait as before.

The generator checked 82,022 answers across the five replacements, and all were right. Nothing was given up.

## What is left

A new node puts merges off until no shard is loading, so a second replacement within a few minutes meets more blocks. None of this has run on the fleet.
