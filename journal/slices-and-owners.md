# How rows reach the query nodes

Owners and slices remain, but pushing has been replaced: see [through-the-bucket.md](through-the-bucket.md).

## The problem

At the baseline every query node polled every lane and fetched every segment. At scale 0.01 that was
already 68 GETs a second against a budget of 40, and a token read waited for two GETs in a row. Both
grow with readers times writers.

All figures below are from commit d9dd017, which has the losing designs behind `PAIL_VARIANT`, at
`--scale 0.03 --ingesters 20 --queriers 6 --seconds 180` on `stalls`. Each is a run on an 8-core machine
of its own. Those machines differ in speed, so the cores say little.
[All the figures](../docs/results/variants.csv).

## Slices from the writers, or the bucket alone

| | Write-then-read p99, ms | Token read p99, ms | Visible p99, ms | GET/s | Cores |
|---|---|---|---|---|---|
| Bucket alone | 264, 267, 265 | 119, 121, 115 | 455, 462, 464 | 925, 932, 926 | 2.12, 2.96, 2.63 |
| Slices after the commit | 196, 189, 196 | 9, 12, 13 | 29, 30, 30 | 19, 20, 20 | 1.69, 1.83, 2.10 |
| **Slices during the commit** | 193, 188, 185 | 7, 6, 6 | 24, 23, 26 | 19, 21, 21 | 1.95, 1.43, 1.98 |

The bucket alone makes 45 times the GETs, and it makes reads without a token slow too (p99 98 ms
against 4), since a snapshot holds commits that some owner has yet to fetch. It stays as the fallback.
About 20 ms of each "visible" is the benchmark's own polling.

The third row departs from the first design, which sent only committed slices. At scale 0.1 a rule
query took 1.9 ms at the median without a token and 4.9 ms with one: the token read was waiting for the
owner to index the very slice that it came for, and taking turns had just made slices three times as large. But a writer knows the slot before it puts the record, and that
slot can only hold that record or a fence. No snapshot holds a fenced slot. So the owner can index the
rows during the put, and the token alone proves the commit.

It halves the token read. In write-then-read the gain is about 5 ms, which three runs cannot tell from
noise. It has one cost: if the fence wins, the rows must be dropped and not cached as compacted, so
tails had to learn a third fate for a commit, void.

## One owner or two

| | Write-then-read p99, ms | p99.9, ms | Rule p99, ms | GET/s | Cores | GB |
|---|---|---|---|---|---|---|
| One | 193, 190, 188 | 225, 225, 223 | 3, 5, 4 | 19, 20, 20 | 1.46, 2.00, 1.24 | 3.9, 4.1, 4.1 |
| **Two** | 193, 188, 185 | 249, 212, 210 | 4, 4, 5 | 19, 21, 21 | 1.95, 1.43, 1.98 | 4.9, 5.0, 4.9 |
| One, a kill every 10 s | 344, 664, 827 | 1,167, 1,209, 2,210 | 356, 439, 883 | 260, 265, 329 | 1.86, 2.10, 2.19 | 4.3, 4.4, 4.7 |
| **Two**, a kill every 10 s | 197, 190, 192 | 238, 251, 230 | 8, 8, 6 | 46, 48, 46 | 1.97, 1.69, 1.73 | 4.9, 4.8, 4.9 |

PUT and LIST are the same in all four. The second owner buys nothing while all is well, and takes the
query nodes from 1.6 to 2.6 GB (in the first run of each). Under kills it makes the loss of a node invisible.

## Hedging a scan

A fixed delay would send every long log search to both owners. So an owner that has covered the
snapshot and is scanning says so after 8 ms, and every 50 ms from then on. Only a scan whose owner is
silent, or still waiting for a commit, goes to the twin.

## Membership without gossip

This has been replaced: see [leader.md](leader.md) and [ownership.md](ownership.md).

The plan was gossip, seeded from the bucket. But the checkpoint's author already asks every writer
where its lanes are, every 2 s, and every node already reads the checkpoint. So the same call is the
roll call, and the checkpoint lists the members and each shard's owners. One node decides placement,
with the loads in hand, as a pure function; there is no second protocol and no second port. Failures
don't wait for it, since a caller that can't reach a peer passes it over at once. We did not build the
gossip version, so this is an argument and not a measurement.

The weak spot is an author that is cut off from its peers but not from the bucket, and would declare
them all dead. One that has lost most of its members therefore stops writing for 9 s, which is long
enough for one of them to take over. If they are dead instead, those that take over would each stop in
turn, so the second in a row [goes on](simulation.md#the-long-runs).
