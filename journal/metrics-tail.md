# The metrics tail: a log and compressed runs for each group of series

Loading the cache, and flushing on several cores, have changed since: see [metrics-cache.md](metrics-cache.md). So has trimming: see [metrics-columns.md](metrics-columns.md).

Figures are from `BenchmarkFleet`, which takes one shard through the fleet's writes in simulated time, with a
flush every 45 s and merges of 8. Times are for one core of a shared 32-core Xeon under other load, and
vary by about a fifth between runs.

## The problem

At scale 0.1 the owners hold 12 million series, each with over an hour of samples, and about 8 GB to do it
in: 670 bytes a series. The labels alone are some 200 bytes as text. Meanwhile a sample must stay invisible
until its commit is in a query's snapshot, may come twice or late, and must not wait behind a scan.

## The design

The usual head block has an object, a lock and an open chunk for each series. That is several pointers a series
for the collector, and an appendable chunk has no place for a sample's commit or for a late one. I did not build it.

Here the unit is a group of up to 512 series of one name and job, and nothing is allocated for a series:

- Labels are varints into the service's table of distinct pairs. A matcher runs once for each distinct pair,
  and there is no inverted index: a family is small enough to walk.
- Uncompacted samples are bytes in the group's log, under a header for each commit and timestamp.
- `Trim` turns them into an immutable run. Runs merge four at a time, and after 15 minutes are sealed, and
  expire whole. Late and repeated samples are sorted out whenever points are read, by one function.
- A scan copies slice headers under the service's lock and reads without it.

A chunk carries each series' 64-bit id apart from its labels, so `Add` and `Flush` read the labels only of series that
they have not met. Chunks are 24 bytes a sample and are not passed through zstd: the id is a third of that, and
repeated labels are already left out. Both have changed since: see [metrics-chunks.md](metrics-chunks.md).

The id leaves out the metric's name. Series that differ only by name then always share a shard, which can
report the clash when a function drops their names, as a single node would.

## Memory

After 90 minutes, with 1% of series replaced a minute, for each active series:

| | Bytes |
|---|---|
| First version | 581 by the tail's count |
| Own table of places; a run stores equal neighbours' values once, and slots as differences | 474 by its count, 485 by the heap |

That is 5.8 GB of live heap for 12 million. The collector's headroom comes on top.

I expected labels to be the largest part. The heap profile of the first version said runs 53 MB, Go maps from id to place
6 MB, ids and labels 4 MB, logs 2.5 MB. Runs are mostly values, and much of that is floats with all their digits, which
nothing shrinks. What could go was the buckets of a histogram that have the same counts as the bucket before.

## CPU

For each sample, at the full scale 0.1 (6 million series in one tail, 6 minutes), and what that comes to at 400,000 a second:

| Stage | ns | Copies | Cores |
|---|---|---|---|
| Decode | 523 | 1 | 0.21 |
| Add | 168 | 2 | 0.13 |
| Trim | 133 (about 175 once runs are being sealed) | 2 | 0.14 |
| Flush | 576 | 1 | 0.23 |
| First merge | 251 | 1 | 0.10 |

The second merge took about 30 ns at smaller scales. Warming 240,000 series from a block took 2 to 4 s.

Decoding was the largest. Its profile showed parsing and interning labels (31%), sorting series into families (12%) and
checking the order of label names (10%). Now a label's raw bytes are compared with those at the same position in the series
before, then with a small cache; series are linked into their family as they come; and a pair of neighbouring names is compared once.
Alternating runs of `BenchmarkDecodeRemoteWrite` went from 710, 801, 732 to 448, 498, 580 ns a sample, with two allocations a request.

Flush is now the largest, and flat: zstd 13%, reading labels 15%, sorting sections 14%, sorting series 11%. Most of
it is paid for each series, not each sample, so a longer flush interval is the lever. I left it.

## Known limits

- A sample far in the future stays cached until its time has passed.
- A family's table of places is rebuilt in one go when it grows, under the service's lock. While one grew to
  1.3 million series, no read of the service took over 0.17 s.
