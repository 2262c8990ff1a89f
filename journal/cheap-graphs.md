# Cheap graphs

## The problem

Graphs are 300 of the fleet's 1,860 queries a second, and nine tenths of their points. A refresh read over six minutes of every series, which no sheet holds.
A panel of all services got 35 KB from each of 87 shards, and a graph that was not kept took 30 ns a point.

The figures are from `graphs_bench_test.go`, on a machine with a load of over 100. One build varied by half from one minute to the next, so the builds of a comparison
shared one core at the same time, and their CPU time was taken. Each cell has all its runs, in the same order as its neighbours. The old build is 8c706843.

## A refresh

| ns a series, with late rows in nearly every second | |
|---|---|
| Old | 2,770; 3,260; 2,910 |
| Without the five minutes of overlap | 2,240; 2,570; 2,320 |
| And with sheets, which it now reaches | 470; 490; 430. In a calmer minute, 320 |

The overlap was there for the warning about two senders. I expected to have to keep that as exact as it was, and found that [it had not been exact](bugs/graphs-1-a-kept-graph-loses-a-warning.md): no fixed span holds a saw of six teeth.
So a graph is now kept only while no series has a first sign, which takes six samples, and the scan goes back five spacings of the slowest series. It computes no step for those samples.

Two simpler signs were ruled out by arithmetic. Any uneven spacing is too common, since 5% of the series lack a late scrape. So is any fall of a counter.
That [lost some warnings after a silence](bugs/graphs-3-a-cheaper-refresh-warned-less.md), so a doubtful beginning now has the scan done again. [A very long silence](bugs/graphs-2-a-dip-after-a-silence.md) is still missed. Series with a source are still never kept, since their labels depend on the whole span.

## Replies

With a sheet, a shard's scan of 800 series takes about 0.3 ms. Its reply took as long again, so by arithmetic the replies and their joining were over half of such a panel's CPU. The fleet would send 90 MB/s of them, of which a third or more must cross zones.

| 12 groups, 241 steps, 87 shards | Bytes a reply | A shard's reply, µs | Joining, µs |
|---|---|---|---|
| Old: three varints a cell | 44,541 | 324; 328; 408 | 11,300; 11,300; 10,800 |
| Columns of one width | 37,130 | 233; 292; 295 | 2,110; 2,340; 2,240 |
| And only the last steps | 3,057 | 96; 106; 110 | 790; 800; 830 |

For 2,400 groups from 7 shards, columns took the join from 111 to 130 ms down to 47 to 49. An instant query of as many groups has one cell in each, for which columns were 70% slower. It keeps the varints, and its join costs what it did.

**Who holds the earlier steps?** Each of 48 nodes gets a panel of all services every six seconds, so the node that joins can. The hard part seemed to be a version that both replicas understand, sent for 87 shards in one request.
It needs none. A shard has its whole answer from its kept steps, and sends a digest of the cells that it leaves out. Digests add up, so the node holds only the joined groups and one number a step.
Nothing is remembered about snapshots, deletions or replicas. Rows over four minutes late cost one second round, and all steps are then asked for until the old ones have stopped changing.
In the first 80 s of three real query nodes with four shards, 79 of 131 joins took only the last steps, and none needed a second round.

## A graph that is not kept

`BenchmarkWhatNoGraphCanSpare` gives this machine's roofline in plain Go: 1.1 ns a step to subtract, 2.5 to add exactly, and 2.6 for the two divisions of a window with jitter. Unpacking takes 2 more.
That is 1,400 ns a series for exact scrapes. The 2 ns a point that reading memory takes are no floor without vector instructions.

| ns a series | Old | New |
|---|---|---|
| `rate` of 1m, exact scrapes | 6,340; 6,620; 5,950 | 4,310; 4,450; 4,020 |
| `avg_over_time` of 1m | 8,920; 7,670; 7,190 | 6,290; 5,200; 5,030 |
| A selector alone | 5,410; 8,650; 8,010 | 4,060; 6,100; 5,690 |
| `avg_over_time` of 5m | 13,500; 17,300; 16,000 | 6,990; 9,830; 8,790 |
| `max_over_time` of 5m | 14,500; 19,800; 18,100 | 6,850; 9,520; 9,250 |
| `delta` of 5m | 19,000; 28,100; 27,400 | 4,670; 7,460; 6,970 |
| `changes` of 5m | 52,900; 61,900; 57,400 | 5,120; 7,430; 6,750 |
| `rate`, OTLP with jitter | 9,150; 13,500; 10,500 | 7,340; 11,200; 7,470 |
| `rate`, a pair | 202,000; 194,000; 172,000 | 75,700; 72,400; 68,200 |

**The target of 3,000 is missed.** By its ratio, the 7,600 of a panel has become about 5,200.

| Change | Its own gain |
|---|---|
| Windows by arithmetic for exact scrapes and by a checked guess for others, one factor for all windows that are alike, and no search for declined results | most of the first three rows, and of OTLP's |
| Running sums, extremes and counts; formulas for `delta`, `idelta`, `changes` and `present_over_time` | the rest of the next four |
| Decoding straight to floats | none: 6,830; 6,300; 5,780 against 6,560; 6,430; 5,760. The same commit finds the traits that the first row needs |
| A pair: no points are held while only the margin is sought, even spacings are not sorted, and one buffer is unpacked into | to 132,000; 126,000; 118,000 |
| A pair: the first server's even beginning is taken as it is | the rest |
| Varints without a branch; decoding a part in its place | none above the noise, and undone |

What is left is flat. A series lies in about seven runs, and finding, cutting and joining those takes a third. Adding takes 10%, and no other function over 8%. Fewer runs would cost trims, and vector instructions would need assembly.
A pair is still decoded twice, and a large family is encoded again while it waits for the second server's series.
