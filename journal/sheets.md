# Sheets

## The problem

The largest service has a tenth of the fleet's series and of its queries, so the series that rules select grow with the square of the scale: 6.8M a second at scale 1.
Each asking decoded five minutes of each series from runs and logs, matched its labels and looked up its group, for 1,200 to 2,400 ns. The two replicas of one part filled up, and the fleet followed.
The same family is asked about 75 times between two scrapes, so nearly all of that work was repeated.

The floor is the memory. A rate needs four cache lines of a row, and a mean five. At 7 to 10 GB/s that is 25 to 45 ns.

## The options

| Option | A rule, ns a series | Why it lost, or won |
|---|---|---|
| Keep results | no gain | A rule's time is any millisecond, and late rows reach every large family all the time |
| Skip package `sources` | 0 to 8% less | That is the noise |
| A sheet for each family, which `Add` writes through, with a kernel of its own for five functions | 83 to 103 | This was the sketch. `Add` waited for every scan, one odd row ended the sheet, OTLP and pairs had none, and the arithmetic was there twice |
| Only compacted points in the sheet, and the log read at each scan | not built | The log has 2.5 records a series, which is about the whole target |
| Keep a pair's chosen samples | not built | The choice depends on the function, the snapshot and the margin, so it could not be shown to be exact |
| **A sheet for each group of 512 series, with an inbox** | 102 | below |

Hanging the sheet on the group removed most of the sketch's parts. A row is a slot, so there is no map of ids. Making one takes a millisecond, so no scan holds anything for long.
A void commit or an eviction drops 512 rows and not the family, and one scan may mix groups with and without sheets, which is also what a full budget leaves.

- **`Add` only appends to an inbox.** Scans and `Trim` empty it. Points never change in place, so a scan copies 12 bytes a row under the lock and then reads without it. A scan that gave way under a lock could have starved the core that it needs.
- **The formulas are the plain path's.** They are given one window for each row, where they otherwise get one for each step.
- **Classes** sort rows by the labels that a query groups or matches by. They are keyed by the set of labels, so a new expression or matcher costs nothing new.
- **`sources/ordinary.go` says which rows that package would pass unchanged.** The first guess was evenly spaced rows. But with 1% of scrapes 75 s late, 5% of rows have a gap, so the test is now that no three spacings alternate.
- **Credits** weigh askings against writes, with no timer: one for each series that a scan visits, less one for each point. A sheet costs three, which is about what making it takes.
- **The budget is a fixed quarter of the caches' memory,** which the cache of blocks loses even on a node without metrics. An equal share would have halved that.
  [A tenant's share](bugs/sheets-1-one-tenant-took-all-the-room.md) goes by what is still free.

## What each change gains

`BenchmarkHotShard` gives the CPU of one replica, with 12 families of 2,000 to 10,000 series. The machine had a load of 100 to 150 from other work, and the same build varies by half. Each figure is one run.

| ns a series | Rule | Never repeated | By instance | 8 steps | Half the keys |
|---|---|---|---|---|---|
| Without sheets | 2,392 | 2,429 | 2,880 | 1,591 | 2,553 |
| Sheets, and a line for each row | 187 | 201 | 480 | 411 | 357 |
| Rows added up without lines, and their times read ahead | 131 | 141 | 433 | 385 | 282 |
| With [cheaper formulas and unsorted replies](cheap-graphs.md) | 102 | 104 | 267 | 287 | 222 |
| That build without sheets | 1,225 | 1,294 | 1,545 | 1,212 | 1,328 |

| The last build, a rule | Without | With | Bytes a series |
|---|---|---|---|
| OTLP | 1,677 | 142 to 159 | 430 |
| Resets, markers, and six times the churn | 2,426 (older formulas) | 176 | 415 |
| A pair | about 25,000 | 555 | 1,300 |
| A pair in which 1% of each server's scrapes are late | 26,157 | 2,356 | 1,300 |
| 200 jobs of 5 to 25 series, asked at once | 2,690 | 572 | 500 |

A write took 400 to 850 ns a sample with sheets and without. The inbox is about 50 of that, by the profile.

## What missed its target

- **A row takes 410 bytes, and not 300.** Its 27 values take 216, and their times 108. Rows that are exactly regular could do without times, but every part would then have two forms.
- **A pair takes 555 ns, and not 300.** It has two rows with four minutes of margin each, and is checked at every scan. A third is the 0.2% of series with one sample in the window, which `sources` reads with half an hour of margin.
  A series in which either server has a gap takes the whole way through `sources`. Such second readings now skip all other keys, with or without sheets.
- **The hot service at scale 0.03** fell behind from its first second on this machine, with and without sheets. Its three query nodes share one core, of which flushes took 30%, the collector 20%, `Add` 16% and scans 9%.
  At 0.02 the first version took the rules' median from 13.9 to 8.5 ms, and their p99 from 160 to 97, but its worst 10 s from 280 to 332. At 0.025 the last one had 203 ms in its worst 10 s after the first 20, on 0.71 of that core.
  In the first 15 s, `Add` took 58% of the query nodes' CPU, most of it to find and create series. That is the next bottleneck, and then the flush.

## On the whole fleet

300 sheets a second were still being made after a minute, which looked like waste. It was the first filling, since a family that is asked for only a little more often than it is written takes minutes to earn one.
From second 70 to 110 the rate fell from 460 to 90, while the memory grew from 1.3 to 1.6 GB, and the series read without a sheet fell from 9% to 5%.

## Checks

`TestSheetsChangeNoAnswer` compares a replica that has sheets with one that has none, and with Prometheus's engine. It found at once that a query which names the replica label lost the second server.
`TestWhatIsCalledOrdinaryComesOutAsItWentIn` holds `ordinary.go` to the rest of its package. Of nine faults that were put into the code, the tests first found six. Two more now have tests of their own. The last, a deletion within a pair's margin, changed no answer that was drawn, and the guard against it stays.

## On a quiet machine, by turns

These are three runs each of 9c8b5b76 and b2b9e1a7, which also has kept steps, the hour on demand and the bound on scans. One service had nine tenths of the metrics, and three query nodes shared a core for 330 s.
The figures are the rules' p99 in ms, in the 31 windows after the first 20 s. No answer was wrong.

| Scale | Build | Median window | Worst | Windows over 250 | Given up |
|---|---|---|---|---|---|
| 0.03 | 9c8b5b76 | 1,990, 16,007, 16,330 | given up | 27, 29, 27 | 2,082, 2,432, 4,645 |
| | b2b9e1a7 | 93, 85, 166 | 227, 252, 767 | 0, 1, 9 | 0 |
| 0.02 | 9c8b5b76 | 149, 123, 127 | 434, 227, 538 | 5, 0, 5 | 0 |
| | b2b9e1a7 | 33, 34, 48 | 109, 123, 128 | 0 | 0 |

So the collapse is gone, and the target of 250 ms was met in one run of three. In the worst run the machine's cores waited 95 s for their host, and in the other five at most 26 s. The second run had 3 s in its first 20 s.

The main job at scale 0.1 ran beside these, with a node killed every 10 s. It gained next to nothing: a p99 of 267, 267 and 263 ms on 6.4 to 6.6 cores, against 271, 268 and 264 on 6.5 to 7.0. Reads are a small part of that load.
