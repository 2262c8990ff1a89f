# Recovery: the work that nobody needed

## The problem

After many query nodes died at once, Pail took far longer to answer again than there was work to do. At scale 0.1 it
took 19 to 32 s and three times the memory, with 32 cores to spend. At scale 1 it [never came back](full-scale.md) from losing a third of
the machines. We had blamed the bucket, and then the queries, and had built couriers and a limit on scans. Both helped, and neither was the cause.

A sum showed that something else was. Six query nodes use 1.8 cores between them. Loading their tails should take about 40
core-seconds. They took over 300.

## How we saw it

We pinned scale 0.1 to 14 cores, which it nearly fills, killed all query nodes after 80 s, and logged each range as it was made,
loaded, warmed and dropped. **The owners had their tails 5 s after they started.** The next 35 s went to ranges that nobody should have had:

- **Stand-ins for owners that were only slow.** An owner that was half a second late with a ping counted as down, and one that was silent for a second
  as dead. Whoever asked then had a third node load the range from the bucket. That made the third node late. The six nodes made 82 ranges of metrics, 48 of them as stand-ins, for about 10 shards.
- **Stand-ins among the first to start.** Two new nodes were listed a second before the rest, and each stood in for half of everything.
- **Splits and moves on missing figures.** A shard that is loading reports no load. So the total was low, the loaded shards looked hot, and they were split and
  moved, and loaded again.
- **Two owners loading the same tail** from the bucket, and warming the same cache, when cores were the thing in short supply.

## What each change gave

One run each, on the same 14 cores of a shared machine.

| Build | Until p99s are back under 1 s | Right answers from every node | Memory at most |
|---|---|---|---|
| 5c94ed3 | 50 s; reads were given up | | 26 GB |
| A slow owner is waited for. No splits or moves while a shard is unserved. A tail is copied from any owner that has it | 40 s | | 21 GB |
| New nodes wait for owners to be named. A query of many shards waits for the loading ones first | 30 s | 19 s | 19 GB |
| **One owner loads, and the second copies it**, also among 3 to 8 query nodes | 30 s, and nearly all in 20 | 12 s | 12 GB |

The price: when both owners of a shard hang, a stand-in begins after 3.5 s and not after 1. And a shard that was lost has a single owner for some seconds longer.

We wrote here that what was left was real work. It was not: those runs had only 80 s of data, and 20 ingesters. Scale 1 showed two more loops.

## Waiting scans kept the feeds from their work

In [run 5](full-scale.md) a partition made the query nodes a little late, and they never caught up. Their profiles had 30% in `cover`.
A scan that lacked a commit was woken by every commit, and each time compared all 400 lanes under the lock that the feed needs to add one.
Hundreds of scans times 200 commits a second left the feed no room, so more scans waited.

| Option | |
|---|---|
| Sleep between looks, for longer as the wait goes on (84299ac) | Simple, but a scan may oversleep its commit by a quarter of its wait |
| **Each lane has a bell, and a scan waits for the lanes that it lacks** | No delay, and no work for other lanes' commits. In run 7 `cover` took about 1% |

The same scan also fetched all that it lacked if any one commit was not on its way. And all 54 query nodes fetched the cut-off ingesters' segments
for themselves, which filled the network of one server of the stand-in for a minute. Now a scan fetches only what is not coming, and
large clusters use couriers for every fetch.

## Queries kept the cache from being warmed

In run 6 all tails were loaded half a minute after a third of the machines were lost, and yet reads failed for as long as the load lasted.
Two nodes had not warmed their caches of metrics. Each spent 3 cores on scans that read blocks in place of the cache, at 3 ms for each row group of 8,192
series, and **a twentieth to a tenth of a core on the warming** that would have ended that. Everywhere else, panels across all services scanned their other
shards again with every retry, since those two shards were loaded and so counted as ready to be asked.

Now only 16 such scans run at once on a node, and two if it is short of CPU. The last six minutes are warmed first, which is all that rules need. And a query
scans its unserved shards before the others. At scale 0.1 on 14 cores, with 400 s of data, one run each:

| | First right answer | From every node | Operations given up | Memory at most |
|---|---|---|---|---|
| Before | 59 s | 89 s | 6,522 | 24 GB |
| After, 1cbfa37 | 27 s | 64 s | 2,963 | 18 GB |

On an idle machine of 32 cores, with 120 s of data, all of this took the time until every node answers from 17, 26 and 14 s to 7.9, 7.9 and 6.5, by turns.
The p99s and the cores before the kill did not change.

The 64 s are still slow: those cores are nearly full with no fault. Warming decodes every sample of the last 70 minutes and encodes it again, once
for each owner. Copying the twin's cache, or making the blocks' encoding the cache's own, would avoid that. Neither is built.

## The small side of a partition

At scale 0.3 a partition gave a p99 of 8.5 s. Two causes were plain from the code once we looked for needless work.

A write was relayed to a second member when the first was silent, but never to a third. On the small side nearly all members are silent, so
writes hung until the connection timed out. Now the ingester commits the write itself after two, and pings those that were slow.

And nodes on the small side went on serving, as the design allows. But each of them stood in for every shard, and each of their
commits had to be fetched by every query node on the other side.

| Option | |
|---|---|
| Go on through the bucket | Right, and the only choice for a small cluster. At scale 1, 20 lone ingesters would cost 17,000 GETs a second (worked out, not run) |
| Refuse whenever peers are out of reach | With every link cut nothing would serve, though the bucket is fine |
| **Refuse while the checkpoint lists over 32 nodes, and this one is not among them or has lost most of those it deals with** | The checkpoint says which side is large. If there is no large side, it soon lists few nodes |

In the same partition at scale 0.3, on faster machines than before, the write-then-read p99 was 3.0 and 2.2 s in its two worst spans of 10 s.
One in a hundred rules still took 6 s in one of them.

## A backoff for a request that already had successors

TestManyReadsThatHangNoticeTheEndOfAnOutage failed in about one run of 13. When an attempt timed out after 30 s, its call backed off and then added another, though newer
attempts were under way. So the attempts in flight crept past their bound, and the store's return was noticed after up to 1.25 s. Such a timeout is now ignored. The test is unchanged, and passed 350 runs.
