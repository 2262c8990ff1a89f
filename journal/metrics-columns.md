# Metrics: columns, kept steps, and fewer waits for memory

## The problem

At scale 1, panels across all services were the largest cost of metrics, and the next was the flush. On the Kubernetes data set Pail took 0.63 to 1.07 of VictoriaMetrics' time, for a target of 0.5.

All figures are from four cores of a machine whose load was between 50 and 290 on 32 cores. Two runs of one build differ by up to a half, so only large gains can be seen.

## The main job

One tail was given the fleet's chunks, and each stage's CPU time was taken. The young one has scale 0.02 and 3 minutes, and the aged one scale 0.005 and 84 minutes. Each row includes those above it.

| | Trim, aged, ns a sample | Panel of all services: young, ms | Aged, ms | Panel, aged, µs | Rule, aged, µs | Bytes a series |
|---|---|---|---|---|---|---|
| 8170ebf0 | 192, 211, 174 | 4.6, 4.1 | 2.7, 3.6, 3.6 | 678, 723, 751 | 157, 155, 133 | 499 |
| Columns | 206, 255 | 4.8 | 3.1, 2.9 | 562, 649 | 166, 136 | 500 |
| Families by name, and settled records | 124 | 1.8, 2.0 | 3.8 | 616 | 175 | 512 |
| Kept steps | 111, 129 | 4.0 | 1.5, 2.3 | 364, 340 | 150, 164 | 512 |

No sample arrives between the queries of that benchmark, which flatters the last row. A rule gained nothing, and a series takes 13 bytes more.

**A young panel of all services waited for memory.** It took 7.6 µs for a service of two or three series, in some twenty misses of the cache, each after the last.
The tail now lists the families of each name, keeps a family's first group inside it, and touches the memory of 32 families before it reads any.

**A trim spent as long on two points as on eight.** Compacted records now stay as they are for three trims, and the fourth makes a run.

**Kept steps.** A cache by block does not suit PromQL, whose windows cross blocks, and it would not help the last hour at all. But every sample that a view can gain passes through the tail, and no merge changes one.
So an aggregation keeps its groups, with the first commit that it did not see, and the tail notes how far back each later commit reached. The steps before that are used again.
Five minutes more are computed each time, so that two senders of one series still show. A series with a source is never kept, since what is made of it depends on the span that is read.

The first version noted that reach for each tenant, and always computed some steps. In a run of the whole fleet on a young store, the pieces' parts of metric queries still took 17% of the query nodes' CPU, three quarters of it for graphs.
Each such panel comes seven times a second, and by arithmetic a shard gains a sample inside it about once a second. So the reach is now noted for each metric, and a graph that nothing has reached is not scanned at all.
A graph of 256 series is also kept the first time, and not the second. Neither change has been timed.

**The flush is as it was,** at 640 to 930 ns a sample. Finding only the pairs that differ from the row before took its sieves from 16% of it to 8%, which no run could show.
The rest is flat: zstd 18%, copying labels 14%, sorting 13%. Nearly all is paid for each series, so flushing metrics half as often should nearly halve it.
That was not tried, since it doubles what a cold node must read, and replacing every query node already takes nearly all of its time.

## Long graphs

A week's graph looks at two values in each forty. A series now reaches the formulas as a column of times and one of values, and a long part's values stay packed.
Each frame's sum is found a word at a time, and a value is unpacked only when it is asked for. Series with the same timestamps share their windows and their factors of extrapolation.

These ratios to VictoriaMetrics are from the old build, the new one and the peer, asked by turns.

| Old, new | 3 h of 120,000 series | A day of 12,000 | A week |
|---|---|---|---|
| Columns | 0.75, 0.67 | | |
| Fewer labels, and joins on all cores | 0.75, 0.65 | 1.07, 1.09 | 0.91, 0.89 |
| Stretches, and whole numbers in JSON | | 1.09, 0.95 | 0.89, 0.76 |

I had expected the columns alone to halve the week, and they gained nothing. Its blocks overlap in time, as late rows make them, so most series fell back to being merged point by point.
Parts are now cut into stretches by their times alone, and stay packed.

[The comparison](comparison-runs.md#kubernetes-metrics) has the last runs: 0.79 and 0.52, where the old build's own run had 1.07 and 0.83. Not all of that is this work.
The path of a request got shorter meanwhile, and the benchmark now waits 80 s for Pail's last merges, where it waited 10. It always forced those of the peer.

| Single questions, in ms | Before | After |
|---|---|---|
| The p99 of native histograms, for a day; a week | 49; 143 | 13; 65 |
| A week's `quantile_over_time` | 10.0 | 2.2 |
| A week's CPU by namespace, asked again | 17.2 | 1.6 |
| Among 1.3M series, `pod=~"app-17-.*"`; a namespace's pods | 10.2; 9.0 | 3.5; 3.3 |

Native histograms now spend three fifths of their time reading varints, since each sample must be looked at for a reset.

## Sizes

**5M series.** `pail-lab kube --nodes 4200 --span 1h --interval 2m` on one node of 8 GiB ended in one block, at 3.34 bytes a sample. With `--nodes 100` it took 2.93.

**Thirty days at scale 1.** `BenchmarkFleet/month`, with `-fleet.scale 0.0156 -fleet.minutes 128`, makes one real block of one of 64 shards, which has 478 MB. It then asks 337 copies of that, cold, on the `s3` profile.

| One shard | Requests | MB | Seconds |
|---|---|---|---|
| One pod, as if it had lived throughout | 1,819 | 369 | 3.9 |
| Label names | 384 | 289 | 2.1 |
| One label's values | 371 | 280 | 1.7 |

A question that names no job asks all 64 shards at once, for 64 times the requests and bytes. The pod misses the aim of 3 s. A listing makes about one request for each block, of 0.8 MB, so the blocks' endings are what must shrink.

## Not built

- **Sorting blocks by the labels that select.** One namespace among 1.3M series takes 0.8 to 1.4 times VictoriaMetrics' time without it.
- **Spreading one scan over other nodes.** A shard's keys are scattered over its pages, so two nodes with half of the keys each would both read all of them.
- **290 bytes a series.** The values alone take 350, so the second replica would have to hold less, and a lost zone would meet cold caches.
