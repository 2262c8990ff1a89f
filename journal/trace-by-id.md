# A trace by id, without a time

Grafana and Jaeger ask for a trace by its id alone. Its spans may be any time apart, so stopping at the first
hit would give a cut answer. Every block of the shard must be ruled in or out, and a month has hundreds.

## How it was measured

One of 16 shards at scale 0.1 makes 24 full blocks a day, each of 9.6 million spans and 870,000 traces. I made
one such block from the fleet, and gave each copy of it an index of other, random traces. Beside them lay 30 flushes.
They were read through the real cache (1 GiB) and client, on `stalls`, in real time on two cores. There was no HTTP,
so the CPU of requests is left out. The trace was in the oldest block, whose footer was never cached.

Each row is three runs of 100 lookups, after three with an empty cache. A cell is the range over the runs.

| Blocks | Index | Empty cache: ms, GETs | Then p50, ms | p90 | Slowest | GETs |
|---|---|---|---|---|---|---|
| an hour | filters | 198 to 238, 40 | 190 to 200 | 243 to 270 | 669 | 5 |
| | **cards and digests** | 143 to 161, 40 | 135 to 141 | 200 to 206 | 545 | 5 |
| a day | filters | 370 to 887, 120 | 187 to 193 | 242 to 266 | 442 | 6 |
| | **cards and digests** | 145 to 324, 90 | 143 to 149 | 195 to 207 | 369 | 16 |
| a week | filters | 2,051 to 4,003, 600 | 199 to 211 | 272 to 283 | 778 | 11 |
| | cards alone (one run) | 147 to 178, 240 | 151 | 202 | 388 | 170 |
| | **cards and digests** | 227 to 251, 90 | 177 to 184 | 230 to 245 | 357 | 10 |
| a month | filters (3 to 6 lookups a run) | 7,875 to 17,389, 2,900 | 7,591 to 16,388 | | 16,479 | 2,200 |
| | cards alone (one run of 43) | 888 to 1,521, 840 | 904 | 949 | 1,479 | 746 |
| | **cards and digests** | 256 to 286, 130 | 176 to 187 | 228 to 240 | 352 | 35 |

So a month now costs little more than an hour, and 36 ms of CPU where it took 15 s. **With a month the p99 is
about 300 ms, not 250.** What is left is four round trips in a row: digest, card, footer, row group. The hour's row
is a worst case, with a full block's footer to fetch. In one run of the benchmark for each design (scale 0.02, logs and traces, 100 s, under
100 lookups), p50 was 9 ms with filters and 14 ms with cards, and the slowest 95 and 189 ms. That is too few to tell them apart.

## Filters

The first design had a Bloom filter for each row group, at 24 bits a trace. A lookup needed all of them, and
each block's footer to find them: 4 MB a block, or 2.9 GB for the month. Once that passed the cache, each lookup
fetched most of it again. It also read 0.27 row groups for nothing for each day.

## Cards

A block's index is now one sorted list of hashes with their row groups, in Rice's code, cut by the first bits of
the hash into cards of one size, about 5 kB. It takes the same 3 bytes a trace, and at most one absent id in 4,096
finds a row group in a block.

The footer was a third of the old cost, and could not be skipped: it comes with the checksums of the block's pages. So each
card has a checksum of its own, and the catalog keeps a note of about 20 bytes that says where the cards lie.

Fetching a card for every lookup would add a round trip to lookups of the last hour. So the newest 32 MiB of
indexes, about half a day, are read whole and cached, as the filters were. Older cards are not cached, since the next id
wants others. That is why a day takes 16 requests where cached filters took 6.

## Digests

Cards alone still cost a request for each block, and a lookup waits for the slowest of hundreds.
A digest is the same structure over 32 blocks that will merge no more. It names the block instead of the row group,
and may be wrong one time in eight, because that costs only a card. It takes 1.3 bytes a trace (0.12 a span), and 2 s
to make, beside the 25 minutes of CPU that merged its blocks.

| Where it could live | |
|---|---|
| A kind of block that maps ids to times, with merges of its own | The fewest reads. But a lost entry is a lost span, so flushes, splits, retention and the sweeper would all have to keep it right. Not built |
| An object of its own that only caches | Safe, but a new thing for the catalog to list and the sweeper to free. Not built |
| **Inside the shard's next large block** | Nothing new in the protocol. That block is newer than those it covers, so it expires after them |

A digest names each block by a hash of that block's own index. A lookup starts from the snapshot's blocks, and asks
directly each one that no digest names. So a digest that is missing, or whose blocks have been rewritten or have expired, costs
requests and never a span. The next large merge covers whatever is bare.

## Not done

- Digests have one level. At scale 1 a month is about 2,700 blocks a shard, which makes about 110 requests a lookup. That was
  not run. Digests of digests would be the next step.
- A search returns whole traces, so it pays this for each. Twenty ids in one shard's month took about 500 requests and 270 to 350 ms.
- The lists of services and operations still read a directory from every block.
- `pail fsck` holds a digest against the live blocks that it covers.
