# Should a line or a span be encoded once?

## The problem

A line cost 13.6 core-µs, for a floor of 1.7 to 2.8, and a span 22 for 2.5. An ingester compresses each, and a flush undoes that and compresses it again.
The plan was to do without the first compression, and 9% of all CPU was hoped for. **That would lose more than it gains.** What was gained instead is 15 to 20% of decoding and
about a tenth of flushing, from work that was done for each attribute. Both are still far from their floors.

## How times were taken

The machine's cores were shared, and one binary's CPU time varied by a third from one minute to the next. It has no counters of instructions.
So all versions ran **at once on one core,** three times on three cores. Versions in one row compare within about 1%, and rows do not compare with each other.

Decoding lines is `BenchmarkSenders`, which adds up the least time of each request. The others are CPU time. "One shard of 64" is 32 s of the spans of the fleet at scale 1.
There nearly half of a row group's spans bring a resource that it has not had, which `BenchmarkShard` does not show.

## What a chunk's compression costs and saves

Two runs each, in ns and bytes a line:

| | Decode | Read it all | Bytes |
|---|---|---|---|
| **As it is** | 1,538, 1,488 | 455, 440 | 113.7 |
| The codes of metadata left plain | 1,410, 1,394 | 426, 409 | 115.7 |
| Its texts without S2 | 1,421, 1,432 | 432, 427 | 117.8 |
| No Huffman code | 1,350, 1,341 | 253, 250 | 137.2 |
| No S2 | 1,212, 1,168 | 386, 372 | 145.5 |

So both codecs together take about 0.75 µs, there and back, or 5% of a line. Without them a line would have about 190 bytes. Each byte is handed over, put twice, fetched by two zones and
given to two owners, which I reckon at 8 ns. That takes the gain back, and segments, whose puts are most of a write's wait, would grow by two fifths.
Packing a span takes about 2 µs and unpacking it 0.7, for 109 bytes in place of 323, which is the same bargain.

A block cannot use a chunk's bytes either. They are 114 a line where a block has 43, and SQL engines could not read them.

## What was gained

| | Before, ns a row | After |
|---|---|---|
| **Lines** | | |
| Known keys for resources and pushes, a severity encoded once, numbers for names by a glance, and more shapes in `pack.Fields` | 1,706, 1,711, 1,710 | 1,435, 1,446, 1,434 |
| Rows passed by address, and a check of the hash before a pair's bytes | 1,435, 1,446, 1,434 | about 1,400 |
| Both, for OTLP in JSON | 7,853, 7,836, 8,169 | 7,517, 7,477, 7,718 |
| Both, for Loki's JSON | 6,966, 6,984, 7,141 | 5,975, 6,004, 6,099 |
| Both, and a pooled decoder, for Loki's protobuf | 2,739, 2,683, 2,716 | 2,340, 2,270, 2,323 |
| A push's metadata ordered as a plain record's is | 2,340, 2,270, 2,323 | 1,763, 1,718, 1,755 |
| A flush numbers the repeats of metadata, and sorts by radix | 3,527, 3,830, 3,558 | 3,188, 3,539, 3,238 |
| A merge with that writer | 636, 616, 666 | 607, 611, 620 |
| **Spans** | | |
| Decoding: numbers for keys by a glance, and `pack.Fields` | 3,268, 3,301, 3,252 | 3,197, 3,175, 3,099 |
| Decoding: no detour for integers and conventional keys, and no pass for an absent field | 3,197, 3,175, 3,099 | 2,699, 2,724, 2,689 |
| A flush of one shard of 64 reads attributes once, and only sorts a resource to hash it | 9,191, 9,027, 9,585 | 7,641, 7,606, 7,815 |
| A merge of it | 1,913, 1,851, 1,905 | 1,758, 1,711, 1,723 |

The merge of spans is from twelve rounds. Three rounds gave 1,620, 1,653 and 2,092 before, and 1,769, 1,771 and 2,048 after, so its gain is in doubt.
Chunks and blocks have the same sizes. 90,000 random requests of lines and 20,000 of spans, some of them damaged, gave the same ids, rows, errors and hashes for SQL before and after.

These are real processes: `pail-lab bench --scale 0.025 --signals logs,traces`, with 2543c58c and the new build running at once. The figures are seconds of CPU in 90 s, and no answer was wrong.
The new build also has new calls between nodes and more lists of seconds, so only the middle columns are these changes' own.

| Before → after | gzip | Decoding lines | Decoding spans | Flushing lines | Flushing spans | All of the ingesters |
|---|---|---|---|---|---|---|
| Seed 1 | 9.4 → 9.6 | 11.8 → 9.4 | 3.4 → 2.2 | 13.1 → 11.3 | 7.5 → 6.6 | 42.0 → 37.8 |
| Seed 2 | 9.5 → 9.7 | 12.2 → 10.0 | 2.9 → 2.6 | 12.9 → 12.3 | 4.5 → 4.4 | 43.5 → 39.3 |
| Seed 3 | 8.6 → 8.0 | 10.7 → 9.1 | 2.5 → 2.2 | 8.6 → 8.2 | 4.1 → 4.9 | 38.8 → 34.9 |

A profile holds only two or three flushes of each shard, and not the same ones, so those columns say little.

## The roofline

The floor is the time of the libraries that the formats call for, on this machine, and of one pass over the bytes for each filter. Times are µs a row.

| | Now | Floor | Which is |
|---|---|---|---|
| gzip, a line | 1.4 | 1.4 with a library, 0.6 without | 215 MB/s |
| Decoding a line | 1.4 | 0.6 | S2 0.3, the Huffman code 0.1, the id, and one pass |
| Flushing a line | 2.5 | 1.3 | zstd 0.65, undoing the chunk 0.3, filters 0.35 |
| Decoding a span | 1.9 | 0.5 | One pass, and two copies |
| Packing a span | 2.0 | 1.7 | zstd |
| Flushing a span | 5.2 | 1.8 | zstd there and back, and a hash of each attribute |

The rest is 30 to 40 ns for each attribute at each of several steps, and no function of ours has over 6% of any row.

## What failed

- **A quicker gzip.** It is now the largest single cost of an ingester. klauspost's reader took 4.6 ns a byte from a `bytes.Reader`, a `bytes.Buffer` and a `bufio.Reader` alike, and the standard library's 5.6.
  Intel's `fastgo` could not be had from the module proxy, and the wrappers of libdeflate need cgo. [Our own decoder](odd-inputs.md#gzip-is-the-librarys) would save about 6% of an ingester.
- **Profile-guided compilation,** with a profile of real nodes, gained nothing in gzip, decoding or flushes. `GOAMD64=v3` gained under 2% on lines.
- **Codes that enter at the top of the Huffman writer's word,** with one table, were no quicker.
- **Reading a record's common fields by their tags,** without `pack.Fields`, gave 1.8% for a second reader of protobuf.
- **Finding a flush's repeats with a branch for each pair** gave only 4%. Whether a pair is new cannot be foreseen, so that cost what the copies had. Without the branch it gave 7%, with the radix sort.
- **Touching the next group's bytes ahead** in a flush of lines gave 0.5%, and testing eight bytes at once for the runs of the id filter nothing.
- **Sorting a dictionary of spans by radix** gave 1.3% of a flush.
- **Parts of 16 MiB for the directory of origins** made a span 69.8 bytes in place of 73.8, for the same CPU. A cold lookup would decode four times as much, so they stay at 4 MiB.

## What is left

- In one shard of 64 a flushed span takes **74 bytes, where smaller fleets give about 50.** The columns have 52, the origins 9, and the operations, filters and index the rest. A part of the directory fills
  within two row groups, so a merge saves none of it, and spends over half of its time on the directories.
- Loki's JSON takes three times as long as its protobuf. 38% is `jsonparser` finding the end of each nested value again, and 18% is `json.Valid`.
