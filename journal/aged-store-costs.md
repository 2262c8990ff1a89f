# What a store costs after an hour

## The problem

At scale 0.1, with three cores for each query node, a rule's p99 went from 27 ms to 160 within the hour. Memory reached 25 GB, and should
be 20. [Ageing](ageing.md) made it possible to look without waiting an hour each time. Everything here was measured at scale 0.015 or less, on four
cores of a busy machine. What it comes to at scale 0.1 is an estimate.

Ten minutes of a run at scale 0.01 (3bb1091, minutes 21 to 31) put the query nodes' time here:

| Flushes | Merges | Log searches | The feed | Trims of the metrics tail | Metrics scans | Marking for the collector |
|---|---|---|---|---|---|---|
| 28% | 25% | 7% | 7% | 5% | 4% | 3% |

Metrics scans are understated, since both their number and their size grow with the scale. At scale 1 they were [26%](cores.md).
After 78 minutes a query node's live heap was 1.5 GB: 1.0 of cached blocks, 0.3 of cached metrics and 0.1 of chunks.

## A rule waits for a thread

**My first guess was wrong.** I thought that a rule decodes a whole sealed run of 15 minutes for its 5, and walks the series of dead pods.
It does, but that hardly shows. `BenchmarkFleet` at scale 0.005 gave a rule 0.13 ms after 4 minutes and 0.17 after 80, with p99s of 0.6 and 0.8 ms.
What grows is the panels, from 0.27 ms to 1.9, and from 1.8 to 27 at p99. At scale 0.1 that p99 would be several hundred milliseconds
of one core. Merges begin too. So a few long jobs often hold all of Go's threads, and then it polls the network only every 10 ms.

To test that, one query node had two cores to itself, at scale 0.015. It was also asked 2.5 queries a second of 0.3 s each, and 60 small rules a second.
The node changed its number of threads every 20 s, in five rounds.

| Threads | The rules' p99 in each round, ms | p50 | p90 | p99 | The long queries' p50 |
|---|---|---|---|---|---|
| 2 | 59, 95, 72, 87, 86 | 4.6 | 40 | 81 | 567 |
| 4 | 35, 45, 32, 40, 54 | 2.1 | 14 | 42 | 624 |
| 8 | 16, 14, 9, 22, 24 | 1.9 | 6.4 | 19 | 700 |

So a query node now has at least 8 threads. Long queries take a quarter longer, as they share the cores with more at once. Its turns
and workers still follow the real cores. Nothing changes with 8 cores or more, under a CPU quota, or if `GOMAXPROCS` is set.
Making the long jobs yield would not do: a goroutine that yields is picked again before the network is polled. I did not try it.

Under the plain load at scale 0.01, with everything on two cores for 70 s, three pairs of runs gave the query nodes 0.30, 0.29 and 0.26 cores with 2 threads,
and 0.29, 0.28 and 0.30 with 8. A rule's p99 fell from 22, 17 and 16 ms to 12, 14 and 15. Each node took about 50 MB more.

## Panels

Two fifths of the scans' time went on the steps: finding each window, three divisions for a rate, and a call to add the result. Now the windows are found once for all
series with the same timestamps, a rate's factor is kept while the samples' spacing stays the same, and resets are looked for once for each sample
instead of once for each window. The results have the same bits. Frames of integers are unpacked where they lie, without a copy.

`BenchmarkFleet` at scale 0.003 after 75 minutes, old and new side by side on two cores, three times. The machine was noisy, so compare within a round.

| ms, old → new | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| A panel | 1.34 → 0.80 | 0.80 → 0.55 | 1.42 → 0.93 |
| Its p99 | 10.9 → 6.3 | 6.8 → 3.6 | 14.5 → 6.7 |
| A panel of all services | 2.52 → 2.18 | 2.11 → 1.86 | 2.71 → 2.95 |
| A rule | 0.17 → 0.18 | 0.11 → 0.10 | 0.10 → 0.10 |

A panel is a third cheaper. Rules, and panels whose series each have their own timestamps, gain nothing that these runs can show.

## The cache of blocks

Six caches of 1 GiB, and the collector's quarter on top, are 8 of the 25 GB. I recorded every page that log and trace queries read in
ten minutes at scale 0.01, on a store aged by 55 minutes, and played that back into the cache. The GETs are those of the last seven minutes.

| Cache, MiB | 4,096 | 1,024 | 600 | 450 | 300 | 150 | none |
|---|---|---|---|---|---|---|---|
| GETs a second | 6.6 | 9.3 | 16.1 | 14.9 | 17.0 | 19.9 | 32.5 |
| If a block is forgotten once it is merged | 6.6 | 6.8 | 11.2 | 12.0 | 14.9 | 18.5 | 32.5 |

The cache admits a page only if it is read more often than the one that it would evict. The newest blocks are read most, and are the ones that
get merged, so their dead pages kept out those that replaced them. The playback forgot a block at its last read, which flatters it a little,
and the cache's own chance is worth a GET or two a second. Twice more, 600 MiB without forgetting took 16.6 and 16.9, and 300 MiB with it 15.9 and 16.1.

A node at scale 0.1 is first owner of 1.7 times these rows, so its 1 GiB is about the column of 600, and 512 MiB that of 300. So the cache now forgets
blocks that leave the catalog, and holds 512 MiB at most. That should take about the same GETs as before, and 4 GB less.
The price is paid by a query that is repeated and reads between 512 MiB and 1 GiB on one node: it is no longer warm.

Dropping pages that nobody has read for a minute or two did no better than a plain cache of the same size, in the first 90 s of that record. I left it.

One aged run of e2964fe at scale 0.01 had a median of 2.8 GB, where 3bb1091 had 4.4. Its query nodes took 0.57 cores against 0.33, but
they merged 337 MB meanwhile and the others nothing, and much else differs between the two versions. So the cores are not shown to have fallen.

## At scale 0.1

[One aged run](../docs/performance.md#the-standard-load-in-three-zones) came after all of the above. Rules held, at a p99 of 20 ms, though on a machine with cores to spare. The estimates
for memory did not: it reached 27 GB. GETs were 646 a second, against about 130 on a new store, and that alone takes the bill past its target.
The smaller cache of blocks is the first suspect, and the restart that ends ageing the second. We have not told them apart.

The query nodes took 10 cores, where an earlier build's whole cluster had averaged 7.7 over a real hour. Twenty seconds of their profile:

| Merges, three quarters of it spans | Log searches | Flushes | Metrics scans |
|---|---|---|---|
| 30% | 17% | 10% | 8% |

The machine also had other work, which makes each core count for less. The merges' share was a burst, and they [now copy most rows](copying-merges.md).

With merges that copy, cheaper searches and the new cache, two quiet runs at aca412b took 8.0 and 7.9 cores, 26 GB, 207 GETs a second and $2,237.
So the bill is met, and the cores and the memory are not. [The figures](../docs/performance.md#the-standard-load-in-three-zones) are of a saved store, and have no old runs beside them.

## Searches of logs

Eight searches a second took 1.7 cores, so over 200 ms each. To see why, I wrote an hour of one shard: 96 million lines from a fleet a sixth the size, merged every 8 minutes.
The benchmark's searches then ran over its last 16 minutes at that shard's rate, through the real cache, each on the blocks of its moment and with no tail. The first 6 minutes only warmed the cache.

| Each search, in three runs by turns | GETs | MB | CPU, ms | The cache, MiB |
|---|---|---|---|---|
| Before (9094751) | 16.2, 16.3, 16.1 | 2.8 | 44, 54, 45 | 511, its limit |
| with half that cache, one run | 25.0 | 4.9 | 53 | 255 |
| Filters in sheets, one limit for all workers, a cache that may grow (b2dd861), one run | 7.6 | 1.7 | 42 | 836 |
| **And hits remembered** (8f61a56) | 6.5, 6.5, 6.5 | 1.3 | 10, 14, 13 | 333 |

| GETs and ms, before → after | A common word | A rare word | A request's id |
|---|---|---|---|
| | 17 → 12, 20 → 16 | 20 → 4.5, 114 → 13 | 11.5 → 3.3, 11 → 8 |

- **Rare words were four fifths of the CPU.** Each hit lies in a row group of its own, which was fetched and decoded for that one line, and pushed everything else out of the cache. Now the few lines
  that a search's hints leave of a row group are cached, by block and query. A line takes a kilobyte where its row group took 600 kB.
- **That helps only a search that is repeated.** The fleet has four rare words, which flatters it. The third row shows how little CPU the rest saves without it. With a fifth as many searches, and 25 ms for each GET,
  one run went from 23.8 GETs and 75 ms of CPU to 14.6 and 32, and from a p99 of 469 ms to 310.
- **Each worker kept its own best hundred**, so a search with four workers could read on until each had found a hundred. They now share one heap.
- **Filters were fetched a page at a time**, one request for each service in each block. They now come in sheets of 1 MiB, which serve the neighbours too.

**This does not reproduce the 646 GETs.** It gives 130 a second for searches of logs, and 200 if traces and metrics leave them half of the cache. At scale 0.1 the busiest services are five times
larger than here, and a search cost four to five times the CPU, so I believe that searches of logs were most of the 646. Merges read about 7 a second.

A search of a tail decompresses all its service's lines, and the busiest services are searched dozens of times before a flush. The second search of some lines now makes their filters. In the first 35 s of
scale 0.1, that took a search from 16, 18 and 17 ms to 8, 8 and 8.

## A cache that may grow

The scheduler offers the cache gigabytes, and most pages are read once. So a page now stays only if it is read again, either among the last 64 MiB of new pages or soon after it has left them. What is idle goes.

| Minutes that a page may be idle | 1 | **2** | 4 |
|---|---|---|---|
| GETs a search | 6.7 | 6.5 | 6.4 |
| The cache, MiB | 295 | 332 | 384 |

On real processes, a search for an absent address through 24 million lines of all services took 2.7 s, and the cache of the node that scanned them went from 457 MB to 544.

## What was left

- **The collector's pace.** Marking is 3% of the time, at a quarter of growth. An eighth might save 2 GB at scale 0.1, for twice that.
  But during a merge the allowance for bursts is larger than either, and the peak is what counts. I did not try it.
- **A common word in a quiet service** takes two GETs in each recent block, also where only a neighbour in the row group has the word.
- **Flushes** are now the largest part of the work on logs and spans, and every row goes through one.

## How long a page stays

On a store aged by 30 minutes, pages were 470 MB of two caches' 550. So every read of pages was recorded for 467 s, from logs and traces at scale 0.015 aged by 20 minutes, and played into a model of the cache.
The figures are for both query nodes, after the first 150 s.

| | MiB | GETs a second |
|---|---|---|
| A page may be idle for 150 s, as before | 295 | 23.5 |
| A second read counts only if it comes a second later | 292 | 24.4 |
| A page stays only after a third read | 219 | 24.6 |
| **Idle for 90 s** | 173 | 25.0 |
| Idle for 45 s | 100 | 25.9 |

I had guessed that one query's own second read kept pages, and the second row shows that it did not. A page now stays for 75 to 90 s. Less would lose the pages of a dashboard that is refreshed each minute.
This gain is the model's, and was not measured on running nodes.

## Format 5 against format 4, at scale 0.1

The aim for a store of 70 minutes was a write-then-read p99 of 260 ms, 4.5 cores, 12 GB and $2,600 a month. **da2fac69 misses the first three, and is within $8 of the last, on either side.
It takes more memory than 9c8b5b76 did, and its panels' p99 is seven times as long.**

```sh
pail-lab bench --scale 0.1 --zones 3 --memory 8GiB --age 60m --json --saved-store ../aged --source CHECKOUT --seconds 240
```

The generator and the stand-in were da2fac69's throughout. Nodes of 9c8b5b76 aged the store once, in 599 s of loading and 108 s of settling, with seed 85842258528562. It took 39 GiB, in a `tmpfs`.
Each run began from it, and measured from an age of 69 minutes. The new build raised its format at each start. The runs went by turns, in the order of the columns, on a virtual machine with 32 AMD EPYC cores and 128 GiB that ran nothing else.
They lasted 240 or 300 s so that all six fitted in an hour, which is shorter than a published run should be, and than a round of merges.

**The machine's host was busy during the first two old runs,** as the second row shows. So only the third pair compares the builds, and the first two show no gain.

| | Aim | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
|---|---|---|---|---|---|---|---|
| Seconds measured | | 240 | 240 | 240 | 240 | 300 | 300 |
| Core-seconds spent waiting for the host, in the whole run | | 2,074 | 7 | 2,629 | 123 | 3 | 4 |
| **Write then read**, p99, ms: **a miss** | 260 | 351 | 264 | 749 | 265 | 265 | 264 |
| Its worst 10 s | | 513 | 314 | 2,358 | 293 | 318 | 314 |
| Cores: **a miss** | 4.5 | 9.55 | 6.93 | 10.35 | 7.32 | 7.07 | 6.67 |
| Those of ingesters; of query nodes | | 4.01; 5.54 | 2.92; 4.01 | 4.27; 6.08 | 3.07; 4.25 | 2.97; 4.10 | 2.79; 3.87 |
| GB at the highest: **a miss** | 12 | 21.3 | 28.6 | 21.5 | 27.2 | 21.2 | 28.7 |
| GB in the last 10 s | | 18.8 | 22.8 | 19.1 | 22.2 | 19.3 | 23.5 |
| The highest GB of ingesters; of query nodes | | 2.1; 19.2 | 2.5; 26.1 | 2.2; 19.3 | 2.5; 24.7 | 2.0; 19.2 | 2.5; 26.3 |
| Dollars a month: **one miss** | 2,600 | 2,683 | 2,594 | 2,725 | 2,605 | 2,686 | 2,592 |
| GETs a second; MB/s between zones | | 438; 1.74 | 384; 0.54 | 431; 1.75 | 392; 0.54 | 445; 1.72 | 381; 0.53 |
| Acknowledged to visible, p99, ms | | 133 | 105 | 354 | 103 | 107 | 114 |
| `rule`, likewise | | 59 | 12 | 199 | 13 | 16 | 11 |
| `rule_token` | | 63 | 16 | 137 | 16 | 19 | 15 |
| `rule_strong`: **two misses** | 165 | 342 | 164 | 716 | 183 | 265 | 172 |
| `panel` | | 72 | 155 | 181 | 150 | 20 | 139 |
| `panel_all` | | 124 | 23 | 341 | 22 | 32 | 19 |
| `log_search` | | 354 | 215 | 961 | 245 | 302 | 213 |
| `trace_by_id` | | 180 | 152 | 386 | 146 | 142 | 147 |
| `trace_search`, of 250 to 390 searches | | 738 | 547 | 995 | 471 | 626 | 635 |

No run gave anything up, retried or had a wrong answer, and each was audited in full.

- **Strong reads, searches of logs and the traffic between zones gained.** The main job did not move. The 6% fewer cores of the third pair are less than the new runs differ among themselves.
- **Memory grew by 7 GB at the peak and by about 4 GB after it,** nearly all on the query nodes. The peak is in the first 10 s, and it falls to 22 GB within about 80 s.
  [Caching the hour on demand](hour-on-demand.md) was meant to halve the tails, and no saving shows here. No profile was taken, so the cause is not known.
- **The slow panels may be first graphs,** which read the bucket since that same change. Every run starts its nodes anew, and settling asks for no metrics. That is a guess, and a longer run would test it.
- **The new build read blocks that the old one wrote,** as it would just after an upgrade. It settled for 106 to 110 s where the old took 92, presumably to merge them by its own rules.
  A store that it has aged itself may cost more or less, and that was not run.
