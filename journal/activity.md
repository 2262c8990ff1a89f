# Usage, events and running queries

The first part is as it was built at first. [Months and events](#keeping-usage-and-events) have since been added to its twenty minutes in memory.

Whoever runs Pail for others could see which tenants sent the most, but not who was refused, which service sent it, or what was running.

- **Each node keeps a book in memory, and is asked when someone looks.** Counters in `/metrics` would have a history, but clients choose the names of tenants and services, so they could add series without end. The bucket would keep exact totals, for a put from every node in every period. So the counts are for finding a cause, not for bills.
- **Periods begin by the clock**, so the nodes' counts add up over the same time. Totals since each node's start would not.
- **The decoders count by service**, since they know it already. Chunks of logs and spans mix services, and would have had to be read again.
- **Over HTTP an admin sees only its own tenants.** A query's text and a service's name are a tenant's data. The commands see all, since they have the bucket.
- **A stopped query gets 400.** With 503 the client would send it again. With 422 Pail would: Jaeger's routes then try in pages, and a live tail takes a smaller step.

## Cost

On two cores of a busy machine, `BenchmarkTrack` takes 0.9 µs and 3 allocations a query, and `BenchmarkWrote` 0.16 µs a write.

The CPU of one node for a small query over HTTP, in µs, as the median and range of 12 alternating runs of 3,000. "Before" lacks [reads across tenants](reads-across-tenants.md) too.

| | Before | After | Across 10 tenants | Across 100 |
|---|---|---|---|---|
| the sum of 100 series | 462 (427 to 524) | 489 (397 to 514) | 2,100 | 17,500 |
| 10 of 100 lines | 367 (299 to 414) | 370 (332 to 409) | 1,200 | 13,000 |

Those ranges overlap, so it was repeated in 200 alternating runs of 200: the medians were 455 and 457 for the sum, and 378 and 390 for the lines, in ranges of several hundred.

## Keeping usage and events

Twenty minutes in memory could not say what a team had used last month, and a deletion had no author.

### Rows, or objects of their own

The first plan was log lines under a name that no request can give, as the states of rules are. That would have brought LogQL, compaction and backups for nothing.
It was dropped before it was built, for these reasons:

- A command that has only the bucket would need a lane and a segment to record a change, and a running node to read one.
- Lines that are kept for 400 days would lie in blocks with lines that are kept for 30. Each such block would be rewritten when it expires, where now it is deleted.
- A store that is only read would commit, checkpoint, flush and merge, and SQL over its blocks would show the new rows.

So they are objects beside the rows. The price is that nobody can graph or filter them with a query language.

### Usage

Each process keeps one object for each month, with all that it has counted then. It is the only writer, and a month is the sum of the objects.
The other design was deltas that the leader folds into totals. That has to count each delta once through crashes and with two leaders, and this has nothing to fold.
Since the counts are totals, a running node's answer simply takes the place of its object, so usage is current without a put. Reading a month costs a get for each process that has ended in it.

A put a minute from 252 nodes would cost $54 a month, and a minute is a long time to lose on a lone node. So the interval is as many seconds as there are members, and at least 10.
A cluster then makes two puts a second at most, which is $26 a month, and a crash loses about a second of an even load. Counts that survive a crash exactly would have to be in the commit records, and were not built.

### Events

A change is recorded first, and its outcome afterwards. The other order loses the author whenever a process is killed between the two.
A command's bucket records the event at its first write. So no command decides whether it has changed anything, and a preview or a refusal leaves nothing.

Queries go to a buffer, and from there 512 KiB at a time to the bucket. A key has its events' times, inverted, and a filter of their tenants. So a listing comes newest first, and a search skips most objects unread.
One request is one event. At first each read was to be one, but a live tail reads all the time.

The first version stored a deletion's selector. The simulation's test that a deleted password is in no object after a lift found it there. The event now has only the signal and the times.

The bytes that a query has read are those of blocks and of its shards' replies. Rows in tails and sheets have no bytes that the three signals would count alike, so they show only in the replies.

### Cost

One node on two cores of a busy machine, with a directory for its bucket, answered 2,000 small PromQL queries a second for 20 s. Each build ran three times, by turns.
The tokens were those of 500 people. All 44,000 queries of each run, with its warm-up, were then found as events, and they took 14 to 18 bytes each in 9 objects.

| | CPU for a query, µs | p50, ms | p99, ms |
|---|---|---|---|
| before, with a secret | 372, 444, 483 | 0.50, 0.62, 0.62 | 1.5, 2.4, 4.1 |
| after, with a secret | 419, 444, 488 | 0.59, 0.62, 0.62 | 2.9, 4.8, 5.4 |
| after, with tokens | 413, 489, 504 | 0.63, 0.64, 0.65 | 3.3, 3.3, 6.3 |

The runs differ by more than the builds do, though the p99s lean to the worse. By itself, in `BenchmarkQuery`, an event with its share of compression takes 0.7 to 0.9 µs, which is 0.002 cores at that rate.
The roofline is one copy of about 130 bytes and their compression, at some 0.4 µs. A month of 2,000 queries a second takes about 90 GB.

The main job ran at scale 0.01 for 25 s, which is too short for a steady state. By turns, the new build seemed to take a seventh more CPU, which nothing in it explains.
So the two also ran side by side, four times, where the machine's noise is the same for both. The differences in cores were then +2%, +1%, +7% and -2%.

| | Cores, by turns | Cores, side by side | Acknowledgement p99, ms, all runs | Dollars a month |
|---|---|---|---|---|
| before | 0.42, 0.38, 0.36 | 0.39, 0.45, 0.44, 0.46 | 247 to 273 | 631 to 639 |
| after | 0.45, 0.42, 0.47 | 0.40, 0.45, 0.47, 0.45 | 250 to 273 | 640 to 649 |

That is within what runs differ, but it cannot rule out a few percent. The 0.6 to 1.3 more puts a second are real. An idle node wrote neither folder.

### What a second model found

It found four bugs, [usage-1](bugs/usage-1-the-last-minutes-became-the-month.md) to [usage-4](bugs/usage-4-an-outage-leaves-a-change-begun.md). Months were also never swept. They now go after three years, which covers any month that someone would bill or compare.

Three real nodes, upgraded from 9c8b5b76, served two tenants through two outages of the bucket, its hostile profile, a pause and a restart. The month had exactly the 37,843 rows that were acknowledged, and still had them after a later kill, a restore and a salvage. All 19,554 answered queries had one event each. Each change that was made had its event, and none of the 8 that were told "nothing was changed" was made.

Profiles settle the few percent that the runs above could not rule out. These are the shares of a process's CPU.

| | Counting writes | Counting and recording queries, and storing both |
|---|---|---|
| the whole fleet, before the month was kept | 0.6% of the ingesters | |
| the whole fleet, with the month alone | 0.3% of the ingesters | 0.1% of the query nodes |
| one node at scale 0.01, with the month alone | 0.18% | 0.15% |
| one node at scale 0.01, with the month and the last minutes | 0.18% | 0.12% |

Each is one profile, with few samples in this code. Counting in both takes `BenchmarkWrote` from 176, 181 and 185 ns to 252, 241 and 278, by turns, and `BenchmarkTrack` from 1,111, 1,008 and 1,133 to 1,134, 1,113 and 1,220. A query's outline takes 330 ns.
Counting only in the period, and folding that into the month when it ends, would win back those 70 ns. It was not built, since every answer would then have to exclude a fold, for a thousandth of the CPU.
