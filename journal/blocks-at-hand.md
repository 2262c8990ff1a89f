# Blocks at hand: filters in memory, and copies on a disk

## The problem

A search of a week for an id that nobody had asked for took 185 ms, 16 times as long as in VictoriaLogs. We had published 0.08, because `pail-lab week` asked for one id five times and so measured the memo of its hits.
It now takes a new id in each run. A search of the last hour took 68 ms at the median, and 56 of those were the bucket.

A new id reads another slice of every sheet of filters, in several round trips, and then the row group with the hit. The floor without a disk is that last round trip.
It is two requests side by side, of 25 ms at the median and 0.7 MB, and then 5 ms to decompress and search one row group. That makes about 45 ms.

## Memory

`Block.Hold` asks for a span to be loaded in the background and kept in one piece. A search calls it for each sheet of id filters that it probes, and itself goes on with slices, so the first search waits no longer than before.
The sink also keeps each block of logs of up to 64 MiB that it has written, in a 32nd of the cache. That is two or three minutes of a node of 8 GiB at scale 0.02. Keeping all until they are merged would take over a gigabyte.
A first version kept only blocks that were stored with one request, and so none of the fleet's, which have 35 MB.

Both share a quarter of the cache, and the pages and memos get whatever of that is unused. When it is full, a span displaces only those of older blocks. With the least recently used going first, a search of more filters than fit would load all of them every time.
A span goes when its block does, or after 16 minutes without a read, as a footer does.

The sketch read whole sheets in the search itself, with no budget. That makes the first search of a large store fetch a ninth of it.

A search with a filter now starts one more task for each that ends, where it was one for every two. Blocks that are ruled out also let rows be fetched sooner, and not only indexes.

## The disk

| Design | For | Against |
|---|---|---|
| Pages that were read, the least recently used going first | It serves old ranges too | A new id's row group has never been read, so it still waits for the bucket. It needs a queue of writes, and a late write can bring back a purged block |
| The sink writes through | No request | Only the writer's node has the block. A flush would touch the disk, and a rejected proposal leaves rows that no catalog names |
| **Whole copies of the newest blocks of the node's shards, as many as fit** | One goroutine makes the directory match the catalog. Second replicas, other nodes' merges and restarts need no code | Each replica fetches each block once. Blocks older than what fits gain nothing |

The first two were weighed and not built. A copy is read through the same function that checks the bucket's replies, so it needs no index, journal or sync. Its name has the trailer's checksum, so a directory of another store does no harm.
A read that takes 100 ms goes to the bucket. A failed write lowers the size to what is held for a minute, so that new blocks still displace old ones on a full disk.
Pages of a block that is on the disk are not kept in memory, and neither are its sheets of id filters.

`pail-lab check` gave all its nodes one directory, which the manual forbids. No answer was wrong, but the nodes wrote into one draft, and the check failed on their warnings of damaged copies.
Each draft now has a name of its own, and a node takes over any copy that it has not found to be damaged.

## Measured

All times are milliseconds through Loki's HTTP API, on four cores of a machine whose load was about 50. The disk's files were in the kernel's page cache, as were VictoriaLogs'.

In a week of 10 million lines on `s3`, the old build and the new were each asked for 18 new ids, three times by turns.

| | Before | After |
|---|---|---|
| The first after a start | 300, 298, 303 | 221, 231, 256 |
| The median of the others | 152, 141, 152 | 47, 38, 54 |
| Their worst | 207, 206, 205 | 74, 78, 76 |

Holding the filters gave 168 to 56 by itself, in one run of `pail-lab week`, and 18 requests became 2. That run also had the wider start after blocks that are ruled out.

A week of 20 million lines with another seed was run once, with the median of seven new values.

| | Memory alone | With a disk | VictoriaLogs |
|---|---|---|---|
| A hex id | 44 | 5.7 | 17 |
| A UUID | 67 | 6.5 | 14 |
| An attribute | 47 | 5.8 | 2.5 |
| An address | 88 | 14 | 1,246 |
| A hex id, right after a restart | 327 | 53 | |

Ids are near their floor, and on both sides of the target of 60. An address is in several row groups. The first search loads 120 MB of filters in the background, where it used to read 7 MB in all.

Searches of the last hour are from `pail-lab bench --signals logs --one-node --scale 0.02` on `stalls`. Each cell is one run with about 200 searches, and the builds of one row ran side by side, but for the young store's last two.

| Median and p99 | Before | Without the kept blocks | With them | With a disk |
|---|---|---|---|---|
| A store of 2.5 minutes | 32, 170 | 20, 121 | 13, 261 | 16, 194 |
| A store of 9 to 11 minutes | 78, 278 | | 20, 135 | 10, 165 |
| Its memory, GB | 1.13 | | 1.01 | 1.25 |

Those last two of the young store shared their cores with tests. The older stores did not merge at the same times, and took 0.51, 0.35 and 0.53 cores, so some of the gain to 20 may be luck.
A merged block is read from the bucket until it has been copied, which may be why the disk did not help the p99. **These runs show no saving of memory from the disk.**
A store of a whole hour was not run. It has 4 GB of logs at this scale, so without a disk its median is likely to be over 20.
