# The hour is cached on demand

## The problem

Both replicas of a shard cached 70 minutes of every series, at about 490 bytes each. That was 18 of the 20 GB of a tenth of the fleet, though its queries select only 29% of the series.
A new replica loaded all of it before it served, which was over half of the CPU of a recovery.

## What was built

`metrics/tail/asked.go` has the rules, and the orders that keep a scan exact.

1. A name keeps six minutes until a scan asks for it. It then keeps the hour, until nobody has asked for a day.
2. A new replica loads six minutes, the ranges that most scans wait for first. The hour of the asked names comes afterwards, at the rank of long reads.
3. Replicas ask each other for their names before they serve, and after each flush. A replica that starts beside one that serves loads those first.
4. Every series keeps the time of its last dropped sample. A listing that ends in the last six minutes needs no more than that.

## What each change gains

`BenchmarkFleet` with `-fleet.scale 0.001 -fleet.minutes 76` has one shard of 58,000 series. The figures are CPU time on a machine with a load average over 100, where repeats differ by a tenth.

| | Before | On demand | And hashing only the labels that differ | And a flush's own table and sort |
|---|---|---|---|---|
| Bytes a series, counted; on the heap | 474; 512 | | | 271; 306 |
| µs a series before a new replica serves | 20.1 | 6.8 | 7.7 | 6.0 |
| And for the asked hour; for a listing's | | 7.2; 8.1 | 6.3; 7.0 | 6.0; 6.8 |
| Seconds of all trims; of all flushes, in one profile | 2.8; 14.9 | 2.4; 15.5 | 2.4; 15.5 | 2.4; 13.7 |
| ns a sample in two runs: add; flush; merge | 182, 191; 900, 956; 246, 259 | | | 177, 196; 767, 820; 215, 236 |

The last two columns warm by the same code, so hashing less gains about a tenth there, which is near the noise.

On real processes, a saved store of scale 0.02 had 85 minutes of metrics. Three query nodes shared two cores, in three zones and on `stalls`. Each figure is one run, and no answer was wrong.

| | Before | After |
|---|---|---|
| Tails; resident memory, 155 s after the start, MB | 1,410; 2,204 | 625; 1,795 |
| All query nodes replaced: recovered, s | 11.8 | 12.7 and 10.7; **15.8** once the loader cached no pages |
| The panels' p99 from 95 to 165 s after the start, beside a second cluster, ms | 59 | **901 and 1,309** |
| A metric's first graph, with 48 series; 9,000 to 27,000, ms | | 88; 320 to 1,990 |
| The first listing of all names after that replacement | from memory | **7.5 s** |

**The rules recover no sooner.** The old order already loaded the newest minutes first and answered from them, and those cost nearly what they did. What shrank is the work after that.
The slow panels are first graphs. At this scale a shard takes minutes to be asked for all of its hundred names.

## What failed, and wrong guesses

- **The process first grew.** The tails had halved, but first graphs and the loader left 800 MB in the cache of blocks. Both now read without caching, which costs requests: 159 gets a second in that minute, from 50.
- **I first meant listings to read blocks.** A listing of all names then decodes every row of about 25 blocks, which took 10 s and 1.5 GB. Hence the last times, at 8 bytes a series. `status/tsdb` read samples to count series, and is now a listing too.
- **One scan at a time that reads blocks is still too many.** It takes every core, and kept a slow node's warming going for 32 s. A tenant now rests for three times as long after one. That was not measured by itself.
- **A purge no longer ends the search for deleted rows,** because a load may begin at any time, from the blocks of an older checkpoint. Scans hide them while a load runs, or while such a checkpoint is pinned.

## Options that lost, by arithmetic

- **The six minutes only for asked names.** A row group has about seven names, so loading them one by one decodes each group several times. Half of the rules name one of a hundred metrics, and each first one would read a dozen blocks.
- **Only graphs count as askings.** Then the first graph of a metric that has just paged is cold, and a second replica learns later. A rule's name is loaded with the next flush, together with others.
- **A scan without a name asks for all that it finds.** One look at everything would double the memory for a day.

## What is left

A flush takes about 800 ns a sample. By the profile, reading the chunks, encoding the points and zstd are 300 of that, and the rest is work on each row's labels. `Add` takes 180, of which reading the chunk is 40, and most of the rest is misses of the processor's cache. It was not changed.
A flushed row has two samples, so flushes, merges and warming all pay for the labels every 30 s. **Flushing metrics every 60 s would nearly halve all three,** for a tail twice as long. That was not run.
