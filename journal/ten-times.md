# What breaks first at ten times the fleet

Ten times [scale 1](../lab/bench/README.md) is 2,000 ingesters and 600 query nodes, with 40M samples and 20,000
queries a second. Nobody has run that. What [has been run](../docs/performance.md#the-whole-fleet) breaks much sooner, and in catching up.
When this was written, reads at scale 1 did not return after all query nodes were replaced. An earlier build's 1,014 nodes did not get over the loss of a third.
Nodes also cost by themselves: 246 took 98 cores at scale 1, and 1,014 took 76 for 0.3 of that load.
**Every figure below is extrapolated** from the code, and so is the order.

Under a steady load, the bucket is not what breaks. Lanes do not contend and each has folders of its own. They [follow the bytes](flushers.md) and
not the ingesters, and so do the frontiers, the surveys and the commits that a lost shard must load. What is left comes from two facts:
**any lane carries any key**, so every owner must know of every commit, and a zone flushes at most 50 times a second while its segments have room.

| | Grows with |
|---|---|
| 1. A zone's segments | bytes |
| 2. Messages about commits | commits × query nodes |
| 3. Queries across all services | queries × shards × lanes |
| 4. The leader | nodes and shards |

**1. A zone's segments.** Its crew has at most five beats in an interval, so past 200 MB/s the segments grow again. At scale 10 a zone takes in 1,150 MB/s, and they would be full, at 16 MB.
Each write would wait 200 ms for that upload alone. A shorter `--flush-interval` mends that, at the price of more requests.

**2. Messages about commits.** Each commit is announced to every query node, fetched by it, and settled. With 150 commits a second, that is 450 calls a second at
each query node, and 270,000 in all. On a crowded machine one message cost up to 0.25 ms at its two ends together. The cure is to give each flusher only a part of the keys.

**3. A query that asks every shard.** Each scan carries its snapshot, about 13 bytes for each lane, and the owner compares every lane with what it holds. There are 300
panels across all services a second, each to at least 600 shards. Such a query also waits for the slowest of 600 nodes. One request for each node would help.

**4. The leader.** It takes 2,600 heartbeats a second, and keeps a connection for each. Every change of members or owners sends the whole
roster, about 200 KB, to all of them, so it makes at most one in 2.6 s. The cure is to send only what has changed.

When a third of the nodes are lost at random, a ninth of the shards lose both owners, and queries on them are refused until their tails are read
from the bucket. Give nodes a `--zone`, and losing a zone loses no shard, and [moves none](../docs/architecture.md#when-nodes-are-lost), but the survivors need the cores for all the reads.

## What to do instead

Run several stores, each under a prefix of its own, and divide the tenants between them. All of the
above is then as at scale 1. No query can span two stores.
