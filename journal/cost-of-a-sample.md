# What a sample costs

## The problem

In profiles of the whole fleet, decoding remote write took 11% of the ingesters. On the query nodes, scans of metrics took 11%, adding to tails 8% and flushes of metrics 6%.
With `--mixed`, OTLP took 58% of the ingesters, for two hosts in five. That was 6.4 µs a sample.

The machine's speed varied by a factor of two within minutes. So old and new always ran at the same time, and **only figures in one row can be compared.** The old build is abc48587.

## The roofline

The floors are estimates for one core here, in ns a sample, with today's formats. The costs are from real nodes at scale 0.02, side by side for 120 s.

| Stage | Floor | What the floor is made of | Before | After |
|---|---|---|---|---|
| Decoding remote write | 100 | Comparing 300 bytes with the series before, one or two look-ups, and S2 | 620 | 480 |
| Adding, on each replica | 60 | S2, the chunk's hashes, the steps, and one miss of the cache that overlaps with others | 212 | 166 |
| Flushing | 300 | zstd, and writing a series' labels once for two samples | 680 | 670 |

**No stage is near its floor.** All three profiles are flat: no function has over an eighth of its stage.

## What each change gains

| Change | Measured by | Before | After |
|---|---|---|---|
| Remote write: a table of its own for labels, names ordered by their first word, texts compared and escaped by words | `BenchmarkDecodeRemoteWrite`, with half a core | 1,267, 1,668, 1,682 | 1,062, 1,339, 1,336 |
| | Real nodes, CPU seconds in two runs | 6.87, 5.96 | 5.31, 4.64 |
| OTLP's usual points pass the translator by | `BenchmarkDecodeTheFleetsOTLP`, with half a core | 10,432, 13,733, 13,111 | 5,522, 6,003, 6,399 |
| Sections are added in batches | `BenchmarkASplitService`, with a third of a core | 438, 407, 287 | 407, 352, 269 |
| | Real nodes, CPU seconds, with the first form of it | 4.38 | 3.38 |
| A new series' pairs are looked up once a chunk, and places have marks | The same benchmark's first scrape | 1,090, 1,109, 675 | 853, 844, 480 |
| A flush piles floats without pointers, and finds families by name | The same benchmark | 1,416, 1,156, 1,232 | 1,364, 1,156, 1,144 |

- **OTLP.** The translator named the metric again for every point, and built and sorted every bucket's labels as text. It now says each metric's name once, and gets every point that is odd. A test draws 3,000 requests and demands the same chunks, byte for byte.
  Exponential histograms, summaries, and numbers with exemplars still go through it. Two fifths of what is left is pdata's decoding. To read the protobuf directly would repeat every check of a point, and was not built.
- **Batches.** Half of `Add` on the fleet was finding series, by misses of the cache that followed one another. A batch takes each step for 48 sections before the next, which took that from 1.35 s to 0.71.
  The first form read each section's first series twice. That made a split service *dearer*, 349 ns for 268, since its sections have about one series. Only a benchmark of that shape showed it.
- A service's label names now lie together, since a scan of many jobs missed the cache twice for each. That was 0.8% of the fleet's query nodes. Its gain was not measured.

## What failed, or was not built

- **Huge pages** for the heap, by `madvise`. Four fifths of a query node then had them, and it took 20.2 s of CPU for 19.9.
- **Flushing every 60 s** is the largest lever. With `--compact-interval 60s`, flushes took 4.3 s for 6.4, trims 0.5 for 1.7, and the nodes 1.14 GB for 1.02. That was one run, in which the trims were spared their first runs.
  The default stays, since P330 and the benchmark's bound on the backlog both go by 30 s, and the time to recover was not measured with it.
- **A flush on numbers of pairs,** in place of their texts, would spare the sort and the sieve their reading of labels. By the profile it gains 13%, and takes more memory for each distinct pair.
- **Changing only the labels that differ** from the series before would gain 8% of decoding, by the profile, for a second way through the decoder.
- **Remembering a request's labels** would cut decoding to a third, but only for a sender that repeats the same series in one request. Prometheus does not.
- Bytes are as they were: 7 a sample in a chunk, and 20 for a service in eight shards, since each of its chunks repeats the names and the target's labels.
- Parsing and planning were 1.6% of the fleet's query nodes, and were left.

## The hot service

These are the rules' p99 in ms, in the windows of 10 s after the first 20, while other work kept the machine's load between 20 and 55.

| Scale | Median window | Worst | Windows over 250 |
|---|---|---|---|
| 0.03, three runs of 330 s, with no wrong answer and nothing given up | 88, 49, 37 | 335, 115, 98 | 2, 0, 0 |
| 0.05, two runs that were stopped after 90 and 190 s | seconds | given up | all |
| 0.05, one run of 60 s, while the machine was quick | 78 | 115 | 0 |

The old build was not run beside these, and they have others' changes too.

**Scale 0.05 is missed.** It fails in its first seconds, before any flush, when two thirds of the one core go to `Add`. By the heap's profile the nodes then held about nine million series, for the fleet's three million.
The service is split during its first scrape, and the parts create their series again while the whole still follows the commits. A part that began from a copy of the whole's tail would spare that. It was not tried.

### Any split does it, early or late

A model that tested this work counted the series that the tails create, in a build that could put splits off. These are runs of 50 s at scale 0.05 with one seed, by turns, on a busy machine.
The fleet's three million series take six million creations, for two replicas.

| Splits | Series created | The rules' p99 in the worst 10 s, ms | Given up |
|---|---|---|---|
| As they are: after 2 s into three shards, and after 4 s into eight | 11.8 and 13.5 million | 3,941, and given up | 0 and 750 |
| Put off for 20 s, until the first scrape has ended | 14.5 million | given up | 2,031 |
| None | 6.0 and 9.1 million | 412 and 635 | 0 and 0 |

In the run with 9.1 million, the third node also loaded the whole shard. No answer was wrong in any run.

So the split is the cause, but **waiting for the first scrape to end does not help**. It was worse in its one run, when all three million series had to be created again at once.
The three query nodes share one core here, so a split brings them no CPU, and only its cost shows. Nothing was changed, since a node with cores of its own [needs the early split](hot-shards.md).

## Tested by someone else

- **Decoders.** Three builds decoded 24,000 drawn requests of remote write 1 and 2 and of OTLP's five kinds of point, with promoted and clashing labels, exemplars and two tenants. A quarter had damaged bytes.
  This build's rows, ids and refusals equalled abc48587's in all. They equalled 9c8b5b76's rows in all but 63 damaged requests. Each of those now has a point more refused. Where the reply names it, that is a histogram whose buckets add up to more than its count.
- **Retries.** 9c8b5b76 stored 1,200 such requests. This build was sent them twice more, with a flush and a kill, and no answer changed, of 53,000 series in all.
- **`go test ./e2e` on one core** fails in both builds, since it runs eight clusters at once. Side by side twice, 3 and 4 tests failed in abc48587, and 6 and 3 in 4890e7a6.
  Both had timeouts of the stand-in, and nodes that still refused for lack of CPU a minute after the last fault. The checker found no loss and no wrong answer.
