# Giving the simulation cores

## The problem

Nearly every collapse on real machines was a shortage of cores, and in [the simulation](simulation.md) computing took no time.
So a recovery that could never end on two cores passed in an instant. Trying a change on 260 real nodes takes dozens of machines.

## The model

A host has a number of cores and one queue, with slices of 10 ms and no priorities, as in Go. Work sleeps in virtual time until its turn is over.
It is charged at the seams: the clients' requests, the calls between nodes, the bucket, and wrappers around the decoders and the signals.
The product has two fields in `node.Config` for those wrappers, and no branch for tests. Long work calls `sched.Yield` every 5 ms, so the real scheduler decides who runs.

| Work | Cost | From |
|---|---|---|
| A write: its request and its decoding | 1.35 ms | 33 cores for 24,000 writes a second, in [the profile at scale 1](cores.md) |
| Its indexing on each replica, its flush, each merge | 0.15, 0.6, 0.5 ms | the profiles at scale 0.1 and [0.01](aged-store-costs.md), times 1.5 for the collector and the rest |
| A rule or a trace; a panel or a search, which are 19% of reads | 3 ms; 60 ms | 19 cores for 2,000 reads a second, times 1.5. The division is a guess |
| Warming all of the fleet's metrics | 700 s, 40% of it before rules are warm | `BenchmarkFleet`: 11.4 µs a series, and 4.4 for the last six minutes |
| A scan of a cache that is not warm | ten times as much | a guess, and a harsh one: a small rule was later measured at 3 ms |
| A message, a connection, a request to the bucket | 25 µs, 1.5 ms, 0.2 ms | guesses |

With two cores each, query nodes are then 30 to 60% busy, and write-then-read has a p99 of about 300 ms. Real ones take 60 to 85% of such cores on an aged store, and have that p99.

**Few requests stand for many.** At 260 nodes the clients send 193 writes and 258 reads a second, and each costs as much as the 124 or 8 that it stands for.
A rule is weighted at most four times and a decoding twenty times, or they would be slow on idle cores. Long reads pay what rules do not.
Every answer goes to the history checker, and at the end a new node must show a part of every book.

**Not modelled.** Memory, since the rows are tiny. Skew between services. Queries of all shards. At large sizes a commit has rows for only some shards, and
ingesters in `overload` are far from full. A thousand nodes flush every 300 ms and pay three times for each message, so their steady p99 is 580 ms.

## Before and after one scheduler

Seconds until every later 10 s has a p99 under 1 s, and the worst such p99. Each is one run of seed 1, and runs of this size do not replay exactly. Before is 9094751 with the wrappers added.
There its probe of the wait for a core also waited for a simulated one, flushes and warming used one core, warming cost 1,000 s with a tenth of it before rules were warm,
and the third was drawn without making sure that a shard lost both replicas. All but the larger cost of warming favour it.

| `third` | Before: refused; silent | After: refused; silent | Shards that got a new owner before, as the nodes died and came back |
|---|---|---|---|
| 12 nodes | 0 s; 0 s | 0 s; 0 s | 6 and 6 |
| 48 | 40 s, 4.8 s; 20 s, 6.4 s | 10 s, 7.6 s; 20 s, 15 s | 22 and 26 |
| 260 | 60 s, 2.9 s; not run | 10 s, 3.9 s; 10 s, 15 s | 118 and 117 |
| 1,000 | not run; over 1 s even when steady, and 4.2 s when we stopped it, 30 s after the deaths | 10 s, 9.4 s; 10 s, 15 s | over 500 in those 30 s |

After is 2dd7512, but for 260 nodes (559faa6) and for 1,000 silent ones (2c40f1e). Losing the nodes now moves next to nothing. The worst 10 s are worse than before, partly because a
shard now always loses both replicas and its cache is cold for longer in this model. At 260 and 1,000 nodes up to an eighth of the long reads are still given up while the nodes are away. The target does not count those.

| `overload` | Before: capacity, and what writes and reads kept of it | After | Recovered, before and after |
|---|---|---|---|
| 12 nodes | 2.4 times the standard load: 131%, 79% | 3.5: 99%, 117% | at once; at once |
| 48 | 2.0: 169%, 90% | 4.7: 90%, 105% | at once; at once |
| 260 | 2.0: 162%, 82% | not finished | after 10 s; unknown |
| 1,000 | not run | not finished | |

The runs before at 12 and 48 nodes used the first search for capacity, described below. At 48 nodes the cores are still full 40 s after the overload, and over half of the long reads are given up meanwhile.

`zone` passes at 12 and 48 nodes, with a worst p99 of 595 ms against a limit of 600. **`queriers` does not**: it takes 45 s at 12 nodes and 25 s at 48, against 15. Before, it took 25 s at 12.
Reads that are barely long now pass the warming that would make them short. Without that rule, 12 nodes recover in 15 s.

## What it found

- **Every node connected to every other.** With a third of 1,000 nodes silent, a node that had heard nothing since its last suspect pinged three more members for each.
  A third of those became suspects in turn. Calls rose from 12,000 a second to 117,000, and the p99 to 28 s. Real processes showed the same at about the same time. Reach is now judged by a sample.
- **The limit on a tenant's reads did not hold a hot shard's queue.** A read that its client had abandoned reported no delay, and raised the limit. So did every read of an idle shard.
  2,400 short scans waited, and reads fell to half of capacity. Limits are now kept by shard.
- **A read that was just too large to be short starved behind warming.** Hundreds shared an eighth of the cores equally, and none ended before its client gave up.
  With cold scans that cost no more than warm ones, 48 nodes got over the loss of every query node in 5 s, and otherwise in 35.
- **Writes crowded out reads.** At twice the capacity, writes went on at 134% of it and reads at 76%.

## Our own mistakes

- The first search for capacity also required that nothing be given up, and stopped at the first slow step. That found less capacity than the benchmark's rule, and so asked for less. It now follows that rule.
  With priorities the main job stays quick at loads at which searches are already being given up, so this capacity is more than the cluster can keep up.
- The steady p99 included the requests that were under way when the nodes died. That failed a run at 1,000 nodes, and the last 10 s are now left out of it.
- Seeds with scarce cores kept them after their faults had ended. In seed 2,000,199 one extreme write then stood for minutes of flushing, and the store was not at rest in time.
  The shortage now ends with the other faults. No other of the first 350 such seeds has failed.

## Cost

On a crowded machine `third` takes 15 s of one core at 12 nodes, 45 s at 48, 4 minutes at 260, and 12 minutes and 7 GB at 1,000. `overload` takes three to ten times as long.
The aim was a few minutes at most, and we missed it. The profile is flat, and follows the calls between nodes. So only `third` at 12 nodes is an ordinary test,
and the largest sizes run only when asked for.
