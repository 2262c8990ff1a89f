# When every query node is replaced

## The problem

The simulation, and real nodes at a small scale, recovered from this within seconds. At scale 0.1 on separate machines, with two cores for each
query node and two hours of metrics, the same code collapsed. The target is 15 s, and **it is still missed**. Each figure below is one run, and
[the table of runs](../docs/results/scenarios.csv) has them all.

| Build | What had changed | Seconds until the main job's p99 stays under 1 s |
|---|---|---|
| 9094751 | | over 120, but one node had failed to restart |
| 4debb40 | the scheduler, the roster and the new replicas | over 120, and 42,000 writes were given up |
| near 77f9d24 | a window for fetches; no merges while loading | 108, and writes went on |
| near aca412b | one scan of blocks at a time while a cache warms; twice the ingest machines | 52 |
| near 3c84301 | graphs are limited apart from alerts | 31 |
| c771f6d | changes for overload and for small nodes' memory | 68 |

The last two differ by more than the step before them gained, so the limit on graphs is not shown to help. We do not know whether chance or the later changes made the difference.

## The first node kept every shard

The store had no roster, and six nodes started within a second. The first became the owner of everything. Nothing was served, which counts as a shortage,
and nothing moves in a shortage. That node never caught up, and five stood idle for six minutes, until we stopped them. The same follows any outage that outlasts the nodes' places.

Moving a replica that is not loaded yet adds no work. So a node that owns nothing now takes such places, from owners that serve nothing or have twice their share.
We first let it take them from any owner. That moved shards in a running cluster whose replicas had only fallen behind.

## Loading took the links that writes need

Each node asked for 128 commits at once, through its zone's ingesters, which read whole segments. That is about a gigabyte for each zone. The fetches timed out,
were hedged, and then went to the bucket as well. Flushers' puts queued behind them.

A fixed small window would be too slow for many tiny commits on a slow store. So the window is in bytes, grows while fetches are about as quick as the quickest,
and shrinks when they queue. Writes now go on, but their p99 still reaches 2 to 5 s for a moment. The ingesters then report that the store does not answer, so
the stand-in's small machines are probably the limit. When a lost zone comes back the p99 is 740 to 830 ms, which may have the same cause.

A quarter of the new nodes' CPU went on merges, which they began before they had loaded anything. A shard is now merged only by a replica that serves it.

## Reads kept the cache from warming

Once the tails were loaded, thousands of waiting reads each decoded blocks, for a few milliseconds, and so counted as short. They took up to three times the CPU that
loading got, for work that the warming was about to do for all. Now one scan on a node reads such blocks, and the others wait until their range is cached. A lone query is as quick as before.

Panels then wait for the whole hour, and we think that they took the places at the door that rules needed. So a tenant's queries over a range have a limit of their own.

## What is left

- The tails take 5 to 13 s, since metrics come in the same requests as logs and spans, which have eight times the bytes. Loading metrics first is not tried.
- Warming takes 10 to 40 s on a node. The older hour of one shard has the same class as the last minutes of another, and as second replicas and flushes.
