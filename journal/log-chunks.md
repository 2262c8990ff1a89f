# Smaller log chunks, and reading gzip

## The problem

A line of the fleet took 160 bytes in a chunk, against 94 in the gzip request that brought it and 39 in a block. At
scale 1 that is 240 MB/s, and every byte is uploaded, read by other zones and kept by two owners.

A host sends 187 lines a second in about ten groups, so a group has 18 lines, and one in six has a single line. Each is
compressed alone, because a scan wants one service's groups and a flush wants them in order of stream.

| Bytes a line | lines | metadata | stream labels | times | headers | all |
|---|---|---|---|---|---|---|
| Before compression | 122 | 179 | 9.7 | 3.8 | 2 | 316 |
| Before this change | 87 | 58 | 9.7 | 3.8 | 2 | 160 |
| Now | 70 | 36 | 4.9 | 3.8 | 2 | 117 |

**That is 27% less, and I had hoped for a third or more.** In so small a group, many lines are the first of their statement.

In a profile of `pail-lab bench --scale 0.02`, decoding logs was 13% of the ingesters' CPU and gzip 9%. Flushing logs was 17% of the query
nodes', and scanning their tails 3%.

## How times were taken

All are CPU time, in ns a line, on a machine whose cores others were using. The same code took 1,430 or 2,250 ns depending on
its neighbours, so each version ran by turns with the others on each of four cores, and short pieces of work were repeated for seconds.
The tables of options have the middle run of a crowded quarter of an hour. Compare within a table only.

"System logs" are the samples of sixteen systems in [Loghub](https://github.com/logpai/loghub), 2,000 lines each, sent so many lines at a time.

## Metadata

Each name and each pair is now spelt out once in a group, and a row is a list of their numbers. That replaces S2's search through
179 bytes with a hash of each pair, and lets a scan list only the pairs that it needs.

120 names take one byte: Pail's own, those that can name a service, and OpenTelemetry's conventions. There are no values in that list. All but one of
the fleet's names are in it, which flatters the result. Each name that is not costs its length once in a group, which for all of the fleet's I reckon at 17 bytes a line before compression.

A code of one byte can now stand for a pair of a megabyte. So the decoder adds up what the codes spell out, and holds that to the old bound.

## The codec

| | Fleet, bytes | decode | flush | search of a tail | System logs, bytes at 3, 20 and 200 lines |
|---|---|---|---|---|---|
| Before | 159 | 2,230 | 3,430 | 220 | 139, 54, 33 |
| Numbered pairs, S2 (0070714) | 140 | 2,180 | 3,400 | 205 | 127, 54, 35 |
| Numbered pairs, zstd (64df67c) | 110 | 3,570 | 3,920 | 560 | 117, 43, 24 |
| **Numbered pairs, S2 and a fixed Huffman code** (74c7043) | **116** | 2,600 | 3,710 | 390 | 112, 46, 25 |
| The same, guessing each pair from the one before (3efa06c) | 112 | 2,680 | 3,990 | 400 | 111, 44, 23 |

On a few kilobytes zstd spends its time building tables. So does a Huffman code made for each group after S2: on the fleet's lines alone that gave
68.8 bytes for 950 ns, against 69.3 for 460 with one fixed code and 64.2 for 1,060 with zstd. The fixed code was made from the system logs, and
never saw the fleet. One that I wrote by hand, knowing the fleet, gave 67.9 on it and was worse on the others, so I left it. Text that the code would lengthen is left as S2 made it.
From 16 KiB on zstd is used, since at 200 lines it is a quarter smaller and nearly as quick to read.

The Huffman code is the dear part: 24 bytes for about 900 ns, with one search. If cores become dearer than bytes, 0070714 is the version to go back to.
Guessing saved 3% and slowed scans of metadata by a tenth, and 74c7043 removes it.

## Compressing a whole turn together: not built

A flusher could compress all the lines of a turn again, as it does spans. I measured the lines alone, with zstd, for turns of a ninetieth of the hosts.

| Bytes a line | scale 0.1 | scale 1 |
|---|---|---|
| Each group, as now | 70 | 70 |
| Each service | 58 | 57 |
| Each shard | 39 | 39 |

The last row is tempting, but much of it comes from the fleet's services all sharing 28 statements, which real services do not. A search of one
service would decompress its whole shard, and a flush would have to hold every chunk decompressed to put the groups in order. The middle row is a tenth of a chunk,
for compressing everything twice while the writes wait.

## Paying for it

- **gzip.** Go's libraries decode a stream, a byte at a time and through a window. A body is already in memory and so is its output. A decoder
  for that case reads the fleet's logs and traces at 490 to 530 MB/s, where klauspost's read 220 to 235. It is our own code on outside input, so it is fuzzed against the
  standard library, and tested with every cut and every flipped bit of some bodies. Tables of 10 bits gave 400 MB/s, and 12 were no better than 11.
- **A write's id** was an HMAC-SHA-256 of its content. It is now its GMAC, enciphered so that no tag is revealed. That went from about a tenth of decoding to 2%.
- **Word filters** took 440 ns a line in each flush and merge. They now skip any eight bytes that they have met before, once the numbers in them are blanked, and take 140.
  Reordering copies the lines once and not twice.
- Summing a line's look eight bytes at a time gained nothing that I could measure and cost a tenth of a byte, so it is not kept.

The best and the worst of four alternate runs:

| ns a line | Before | After |
|---|---|---|
| gzip, from the rates above | 1,270 to 1,330 | 560 to 600 |
| Decode | 1,440 to 2,260 | 1,530 to 2,630 |
| Flush | 2,110 to 3,650 | 2,010 to 3,590 |
| Merge | 2,410 to 4,330 | 2,180 to 3,900 |
| Search of a tail for a word | 160 to 230 | 280 to 400 |
| Count of a tail by severity | 170 to 270 | 220 to 350 |

**Scans of a tail are slower**, by up to three quarters. On real processes the sum is a small gain. These are logs alone at scale 0.05, on six ingesters and three query nodes in three zones, for 65 s:

| Run | Ingest cores, before and after | Query cores | Memory, GB | In the bucket at the end, MiB |
|---|---|---|---|---|
| 1 | 1.11, 1.10 | 0.63, 0.62 | 2.69, 2.34 | 941, 753 |
| 2 | 1.17, 1.07 | 0.66, 0.64 | 2.74, 2.30 | 992, 665 |
| 3 | 1.15, 1.10 | 0.65, 0.64 | 2.79, 2.25 | 953, 754 |

## What is left

- [Later changes](a-rows-way.md#lines) made decoding quicker, and compress the numbers of the pairs. [Leaving chunks uncompressed](encoding-once.md) would not pay.
- A merge decoded and encoded every row, which at scale 0.1 was a third to half of a core for each tier that a line passes. [It now copies the busy services' rows](copying-merges.md#logs).
- The rest of an HTTP write is in `net/http` and its system calls, about a tenth of an ingester. Pail's own routing, budgets and meters were about 2%.
