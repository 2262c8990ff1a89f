# Losing a node moves nothing

## The problem

A dead node's shards went to the survivors within 2 s, when those were busiest. Its replacement then got other shards, which were loaded again. At scale 1
[losing a zone](full-scale.md#runs-5-to-7-the-same-faults-three-times) lost no shard, and still cost a minute of slow reads. And placement went by bytes written: after
an hour, six query nodes used from 0.3 to 1.8 cores.

## Where a shard belongs, and who has it

We first thought of giving an orphaned shard a third owner. It was simpler to keep two things apart. **Owners** say where a shard belongs, and a failure does not change
them. **Serving** and **Loading** say who has it now. Then a stand-in is a node that serves without owning, a replacement is a change of one id, and a leader that is
cut off and thinks everybody dead has destroyed nothing when it is overruled.

Shards' bounds stay in the checkpoint, since watermarks depend on them. The roster is looked up by key, so it need not agree with them.

In the simulation of `third` at 48 nodes, the p99 stayed under 430 ms in every 10 s, and no replica moved.

## When every query node is replaced

Nothing can be copied, so the time is that of the node with most to load. `queriers` at 48 nodes, one run each. Others changed the loading itself between these runs.

| | Recovered after |
|---|---|
| The first owner loads each shard, and the second starts when that serves | 50 s |
| The owner with less to load does; second replicas wait until their node has no first one to load | 30 s |
| Each signal is spread evenly too, and a shard changes loaders only if one has a whole node's share more | 20 s |

The trace of the second run showed why it was slow. One node warmed three caches of metrics while three nodes warmed none. And a shard that had been handed from a busy loader to an
idle one was finished by both.

## Going by cost

A replica's weight is its share of all CPU, plus half its share of all memory, plus a little for its bytes, which show a change a minute sooner. Flushes and merges count
only for the first owner, so the cheapest move is to swap the two. A shard takes the highest figures of its replicas, since a new one has yet to show its cost.

In the model of `TestPlacementFollowsWhatShardsCost` a quarter of the keys cost five times as much for the same bytes. The busiest node, as a multiple of the mean:

| | 6 nodes | 24 nodes |
|---|---|---|
| By bytes, which is where each run starts | 1.6 to 1.7 | 2.2 to 2.3 |
| By cost | 1.1 | 1.2 to 1.4 |

What is left is the size of a shard, which may be 0.4 of a node's burden. Smaller ones would make more blocks.

## What failed

- **Balancing only the sum.** A hot service stayed on three nodes, and one node had over twice its share of the metrics. A move now counts its own signal twice, as the old placement did.
- **Trusting the figures after a failure.** They include the loading, and four replicas moved just as a recovery ended. For a minute after a loss, only a node that is nearly idle gets any.
- **Letting a newcomer take a place in any zone at once.** When the dead are silent they are not all found together, and the first places to fall vacant went to the wrong zones.
- **Dropping what one does not own.** A node that had been away first heard a roster without itself, and dropped the replicas that were being kept for it.
