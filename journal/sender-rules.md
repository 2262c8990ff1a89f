# Five rules for several senders

## The problem

Ordinary series agreed with Prometheus in 99,456 random queries. Nearly every wrong number was in [pairs, deltas and colliding senders](metric-senders.md), whose code had been tuned to examples.
Most had one root: a decision used only the points in the query's range. At the range's edge it lacked evidence and guessed, so a graph and an instant query differed.

## What was chosen

[The manual](../docs/metric-senders.md) states five rules, and `internal/metrics/invariants_test.go` holds random histories to them. `-history.seeds` runs more of those.
`sizes_test.go` beside it asks runs of questions of one warm store, whose blocks have parts of random sizes, through retries, deletions and splits. `-sizes.seeds` and `-sizes.from` choose its seeds.

Each decision now depends only on the points near it in time. A series that needs one is read again with a margin on both sides of the range: 16 scrapes for a pair, the deltas before the range, and 30 minutes for several OTLP senders.
That replaced the rules that looked at the range's ends, the search for a server that missed nothing, and the five cases of a failover.

## What lost

- **Deciding by the past alone** would make an answer final once it is given. But it can know that a server missed a scrape only afterwards, which leaves gaps of two intervals. This was reasoned, and not built.
- **A margin for every query** costs ordinary series, and was not built either.
- **No margin for a series with only one server in the range** would keep single servers as quick as they were. But storage knows of a second server only in the blocks that it opens, so the answer would depend on where the data lies.
- **Giving each new OTLP process the oldest dead one** failed 8 of 600 histories. One spare dead process shifted every later match, beyond any margin. A newcomer now takes the latest.
- **Always counting what one server saw across a failover** is exact for unrelated counters. For a shared counter it miscounted bursts in 4 of 400 histories. The step is now taken as it is whenever it is credible.

## What the rules do not cover

- The newest samples are judged before the other server's have come: [senders-1](bugs/senders-1-a-series-beside-its-successor.md), [senders-8](bugs/senders-8-a-recorded-counter-goes-back.md).
- [K14](bugs/k14-a-pair-at-a-failover.md) lists the failovers that are still inexact.
- Whether a sender has a label goes by the range. A counter that restarts is one series without it and two with it, and PromQL extrapolates those a little differently. That is [shippers-5](bugs/shippers-5-a-far-overlap-changes-a-graph.md).
- Of 2,500 seeds of the test of deltas, from 910000 on, two fail. In 911182 one sender resumes just where the other stops, and their overlap lies beyond the margin, which is shippers-5. Seed 911753 is [MET-28](bugs/met-28-a-lone-delta-whose-start-is-fixed.md).
- Of 6,000 seeds of the test of bursts, two fail. Seed 5381 has equal bursts in a row, which is K14. In seed 2924 a server misses two scrapes in four, and gets the warning of [K15](bugs/k15-a-false-warning-of-two-senders.md). Of 6,000 more, only 901893 fails, in that same way.

## Deltas go by their intervals

A pair's deltas were chosen by their spacings, as scrapes are, with three exceptions that each mended one report. Two reports were left, and no answer warned: 770 for 600 ([sides-2](bugs/sides-2-a-delta-over-failed-scrapes-counts-twice.md)), and 21 for 23 ([sides-5](bugs/sides-5-deltas-through-either-server.md)).

Now a later server's delta counts unless it overlaps a chosen one that its own server lacks. Whether the two have passed on one and the same delta decides only a warning, and no number.

| Option | sides-2 | sides-5 | [sides-3](bugs/sides-3-a-pairs-short-deltas-count-twice.md) | |
|---|---|---|---|---|
| By spacings, with exceptions | 770 for 600 | 21 for 23 | right | silent |
| **By intervals** | right | right, and warns | 1,200 for 600, and warns | |
| The shorter of two overlapping deltas wins | about 590 | right | 1,200 | reasoned, and not built: it loses the long delta's edges, and needs a threshold for "covered" |

sides-3 and sides-5 can have the same points, so no rule is right for both. We chose the one that leaves out no delta which nothing else covers.
A delta may cover another server's that ended up to half an hour before it, so such series are now always read with the wide margin.

The rules for a pair's scrapes stay as they are. Four were run through the engine, on 100 histories with scrapes every 15 s. Each cell is the share of 28,300 steps at which `rate[1m]` was missing or over 5% off. The other three rules were modelled by filtering the samples.

| Fault | Today | One server elected, after 30 s | The same, backdated | b's sample if a has had none since b's last |
|---|---|---|---|---|
| The servers restart by turns | 0 | 6.4% | 1.4% | 2.1% |
| One server cannot reach the target | 0 | 12.0% | 12.0% | 4.0% |
| Restarts, and each server scrapes itself | 0 | 9.8% | 8.2% | 11.1% |

An election would delete about 850 lines, and be worse. So no further rule is added for pairs or colliding senders. Where a guess decides, the answer warns.

## Costs

`BenchmarkStrands`, in CPU ns for a series, from one run of each build on a busy machine. Runs vary by about a fifth.

| Sender | Rule, before | after | Panel, before | after |
|---|---|---|---|---|
| remote write | 1,100 | 1,400 | cached | cached |
| one server with a replica label | 1,400 | 6,200 | 2,800 | 7,600 |
| a pair | 6,100 | 18,000 | 26,000 | 92,000 |
| OTLP, with a new start time in every point | 38,000 | 45,000 | 212,000 | 336,000 |
| OTLP deltas | 24,000 | 71,000 | 399,000 | 694,000 |

A margin can also reach past the cache, so that a graph of the last hour reads blocks.
