# The slowest searches of traces

## The problem

In the main job, a search of traces had a p99 of 327 to 422 ms, against 293 to 342 in 9c8b5b76 ([the runs](returning-alone.md)). It was guessed that the path over columns made more gets in a row, or fewer hedges.

## What was found

**That guess was wrong, and no cause of the difference was found.** Jaeger's search does not take that path, and its code had not changed.
Throw-away builds logged each scan and get, under `pail-lab bench --signals traces --scale 0.05 --ingesters 2`. Two such clusters shared three cores of a busy machine, so the counts are sound and the times are not.

| One run of 200 s | 9c8b5b76 | Before this change |
|---|---|---|
| Gets in a row, mean and most | 1.1, 7 | 0.9, 8 |
| A get of a block, median and p99, ms | 36, 139 | 37, 146 |
| Hedges of gets, of any kind | 171 | 163 |
| CPU to find a trace in a block, ms, twice | 5.0, 5.1 | 5.6, 5.9 |

Whole row groups were a twelfth larger, since a search also fetched the new column of hashes, which only SQL reads. A run has under one search a second, so its p99 is about the second slowest of them.

In both builds the slow searches are those for a rare operation, whose 20 traces lie in about as many row groups. Three things make them slow:

1. **Gets in a row:** a footer, the index of terms, waves of 4 and 8 heads in the first two blocks, the same for the next blocks, and then the rest of each row group with a hit.
2. **CPU:** about 7 ms for each row group, of which half is zstd.
3. **Hedges of scans.** Most scans of traces take a millisecond, so one that reads a block is late after about 15 ms. Each other replica then does the same work, with a cold cache.

In all runs, 3 of 4176 gets took over half a second. Their nodes may have been starved, and then send no hedge, but that was not shown.

## The change

It mends the first. After an estimate, a piece has only its share of the hits, so it seldom stops early and small waves gain nothing.
Such a search now asks 16 blocks and reads 16 row groups at once, and fetches the first 8 MiB of them whole. The allowance travels in a field that an older node passes over. No span is read with its hash any more.

| | Before | After |
|---|---|---|
| Gets of row groups in a row, 30 searches in `TestASearchThatReadsAheadFindsTheSameInFewerRoundTrips` | 2 or 3 | 1 |
| Their bytes, MB | 360 | 390 |
| The same for the commonest service, long ago, in two shards: gets in a row, and MB for each search | 2, 10 | 1, 19 |
| Searches with four or more gets in a row, of about 150, three runs of 240 s side by side | 10, 17, 12 | 3, 2, 4 |
| Their p90 in the nodes, ms | 199, 282, 203 | 200, 183, 226 |
| Their p99 at the client, ms | 691, 716, 380 | 444, 709, **552** |

**These runs show no gain in the p99.** On three cores, the second and third causes decide it. The main job was not run again. No answer was wrong.
The floor for such a search is one round of gets, about 80 ms for the slowest of 20, and then 140 ms of CPU over the cores that are free.

## What failed, or was not built

- To decode an attribute's column only once a wanted span has it gained nothing: 7.1, 7.5 and 6.9 ms for a trace, against 7.1, 8.4 and 6.6. It was dropped.
- To keep new blocks of traces whole, as [those of logs](blocks-at-hand.md) are, would spare most gets. It would either push out the logs or add a 32nd of the cache to each query node, and that cost could not be measured here.
- A delay of its own for the hedges of scans that read blocks is the next thing to try. It was left, since all signals share that code.
