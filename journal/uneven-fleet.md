# The whole fleet on uneven machines

## The question

One machine carries a fifth of the fleet at most. There, [catching up](catching-up.md) and [fitness](slow-nodes.md) took `--uneven` from seconds to about 500 ms. That leaves:

1. Does this design carry scale 1, where a zone takes 155 MB a second from 68 ingesters, and 48 query nodes hear of every commit?
2. Does it come back from a lost machine, zone or third at that load? No build has come back from the last in under two minutes.
3. Which work follows the number of nodes, and not of rows?

A smaller cluster would not tell. [Twice](full-scale.md#runs-5-to-7-the-same-faults-three-times) a rehearsal at scale 0.3 passed, and scale 1 then failed.

## The setup

84 virtual machines in three zones, whose processors differ by up to a factor of two. 24 of 4 cores hold the stand-in, on `stalls`, and the generators.
12 of 8 cores hold 17 ingesters each, and 48 of 3 cores a query node each. Traffic goes through tunnels, which take from a third of a core to one and a half on each machine. The store was new.

## With turns and fitness: 86b9bb8d

**Started cold under the whole load, it collapsed in its first seconds and stayed so.** In 142 s, 59% of the writes were given up, and nearly every panel across all services. We ended the run there, without faults or an audit.

**Raised in four steps of 30 s, it carried the load, and missed the target.** Nothing was given up, 315,904 answers were right, and the audit passed.

| Share of the fleet | Write then read: the p99 of each 10 s, ms | Cores |
|---|---|---|
| A quarter | 335, 318, 539 | 39 to 45 |
| Half | 787, 544, 469 | 62 |
| Three quarters | 459, 674, 749 | 77 to 84 |
| All, for 80 s | 768 to 1,680. Over all of it 1,369, with a median of 363 | 99, and 110 GB |

We first read 520 to 900 ms for the last row from one generator's progress. A generator writes to one zone, and that was the best.

The nodes' counters, about two minutes into each run:

| | Cold | In steps |
|---|---|---|
| Open lanes of ingesters | 262 | 58 |
| Writes sent to a second flusher | 130,000 | 15,000 |
| Times that a live peer was suspected | 9,400 | 190 |
| Open connections of an ingester | 1,570 | 190 |
| Writes refused | 7,600,000 | 6,400 |
| Reads refused | 73,000 | 0 |
| Scans hedged | 417,000 | 52,000 |

So senders gave up on flushers that were only slow, and flushed alone, which made more commits for everyone. Ingesters then spent half as much CPU on decoding as on connections and refusals, with a fifth of their cores idle.
Query nodes spent half of theirs on aggregations, while each panel across all services failed on some shard and was sent seven times. Timers were under 2 ms late on average, so lateness did not show it.

## With the crew: e4f19d2b

The question: do the crew and [the mends of the door](the-door.md) end that collapse? They were inferred from its counters, and one machine does not show it. If they do, the second question is still open.

**Started cold, the writes went through and the reads did not.** A tenth of the reads were given up, and most panels across all services, until we ended the run after 106 s.
The largest service, with a tenth of all series, began in one shard. Its two owners were full from the first second, and had most of the cluster's waits for cores and snapshots.
The shard was split, but one of them went on to load 13 of its parts, while new replicas elsewhere waited up to 43 s for a flush. We first blamed those, which were thousands of commits behind and half idle.

**In steps, the p99 was 518 ms and the median 260,** over 80 s of the whole load. That took 90 cores, 103 GB and $6,716 a month in requests. Nothing was given up, 312,733 answers were right, and the audit passed.
There were 9 flushers and 30 lanes, where turns had 22 and 58. Segments were read 2.4 times. Each 10 s had from 412 to 681 ms. A fifth of the machines lost 15 to 51% of their time to their hosts.
These were other machines than those of the run with turns, so the two are not a fair pair.

## With relief for a hot shard: 9ab4f1fb

The question: does a cold start hold, now that the parts of a hot shard leave owners that are behind? A service of six million series on a node of three cores exists only at this scale. And then the faults, which have yet to be run.

**Started cold, it failed again.** In 140 s, 15% of the timed reads and 6% of the writes were given up. The parts did move, but too slowly. One node that took some spent a whole core in `Tail.Add`, with another idle, and never caught up.
So a shard of metrics that needs over one core to keep up probably cannot be served by any node, and each split of it takes a flush that comes late.

**In steps it missed badly, and a partition brought it down.** Two of one zone's four ingest machines lost 40% of their time to their hosts, and so did one of another's. We ended the run as its zone was lost, so it has no audit.
None of its 881,488 checked answers was wrong. Some of them could not be judged, since other generators' writes were late.

| | Seconds | Write then read: median, p99, ms | Rule, p99 | Cores | Timed reads given up |
|---|---|---|---|---|---|
| Steady | 120 | 371, 2,061 | 154 | 100 | none |
| A machine lost every 10 s, six times | 90 | 416, 6,960 | 235 | 105 | 0.02% |
| Two machines paused for 15 s | 40 | 471, 10,066 | 187 | 106 | 0.02% |
| A zone cut from the others for 20 s, and the 40 s after | 60 | 1,197, given up | 18,591 | 120 | 9% |

These are the figures of the first of four generated fleets. The zone on sound machines acknowledged in 515 to 791 ms at p99 while steady, and the worst zone in up to 3.5 s.

## With room, on an aged store: f59e5ae1

The [cold start](hot-shards.md) and the [partition](crew.md) have since been reproduced small, and mended there. The questions that are left need the whole fleet:

1. Do those two mends hold at scale 1? The small runs only imitate its proportions.
2. Does it carry an aged store through a lost machine, zone and third? One machine cannot hold 70 minutes of 60 million series.
3. Do 1,000 real processes start, and get over the loss of 300? One machine has neither the cores nor the sockets.

The layout has 18 ingest machines of 11 ingesters, so that two zones can take the third's writes. That is 90 machines and 384 cores.

**The cold start now recovers.** The p99 of each 10 s was 7,207, 11,691, 8,123, 513, 586, 452, 476 and 536 ms. Nothing was given up, 215,371 answers were right, and the audit passed.
Ingesters took 42 cores and query nodes 58. The query machines were already from 28 to 89% busy, and some hosts took up to 58% of a machine's time, the stand-in's too.

**The aged store failed before any fault.** Loading 73 minutes of metrics took 630 s. We then killed every node and started it again, which is harsher than the benchmark's own restart. The generators sent the missing seconds of all three signals, and queries began 96 s after the restart.
The p99 was 6 s at once, and reads were given up from 40 s on: 7% of the timed ones, and 97% of the panels across all services. We ended it after 181 s, without faults or an audit. None of 409,361 answers was wrong.

- Shards were split while they loaded, on partial figures: metrics from 69 to 91, and traces from 48 to 74. Segments were read 4 to 10 times for 90 s. Those splits are [now stopped](hot-shards.md), but a small run still reads 30 times.
- Some shard never flushed after the restart, so the backlog rose from 49 epochs to 134. Why is not known. Reads stayed down when segments were back at 2.5 times.
- Of the query nodes' 80 cores, scans of metrics' tails took 20% and flushes 15%. Searches of logs' tails took 5%, and [have been mended](log-and-span-cores.md). A third of their heap was bytes that had been read from segments.

**1,014 nodes were ready in 3.6 s, and did not get over the loss of 371.** They were 774 ingesters and 240 query nodes, at scale 0.3, which left the query machines about half idle. The p99 had come down to 566 ms when a query machine was lost unplanned, at 27 s.
The generators had no health checks, by our mistake, so from then on the p99 was their timeout of 15 s. After the kill, a standby led at once. But segments were read 46 times in the first 10 s, and 11 to 35 times after that.
The stand-in stopped answering some nodes, flushers rose from 3 to 82, and the acknowledgement's p99 stayed above 8 s for 50 s. Reads never came back, even when the load had ended, so the audit could not finish.

**Two likely causes, from those runs' dumps and logs.**

- In the aged run, one pair of nodes held the same two parts of the largest service. They had 3,350 and 1,792 scans waiting for a core, and no other node had 200. Placement moves nothing while shards are unserved, and does not keep a service's parts apart.
- A node gives a commit's readers about 1.5 s, and then reads the bucket itself. That costs most of the segment, while its window counts only the rows that it keeps. This makes the readers later still, with no client at all. In virtual time, 100 nodes on a store of 20 MB/s read each byte 63 times.

## Late readers sent every node to the bucket

In the run of 1,014 nodes, query nodes logged 178 times that a get of a segment or a record had no reply, and 113 times that the bucket answered again.
The code shows a loop that would keep a store in that state. A node gave a commit's readers 1.5 s, and then read it for itself. Its keys are scattered, so that cost most of the segment.
Its window counts only the rows that it keeps, so it did so for up to 128 commits at once. That made the readers later, and reads that ran out of their 20 s were begun again. None of this needs any load.

Now a node goes on waiting for the readers, and bypasses them for only its share of 128 commits at a time, and at least one. The first answer wins.
`TestNodesThatLoadFromANarrowStoreDoNotAllTurnToIt` has one zone load 128 commits of 0.5 MB from a store of 20 MB/s, in virtual time. It keeps the first of these sizes.

| Nodes | Before, one run | After, ten runs |
|---|---|---|
| 20 | Read 13 times, and fetches failed after 26 s | 1.9 times, all loaded in 3.3 s |
| 100 | Read 63 times, and fetches failed after 26 s | 3.6 or 3.7 times, all loaded in 3.3 s |

That this is why commits had "not arrived" in the fleet is an inference. No benchmark has been run with the change, small or large.
It bounds the reads under way, and not their sum. It probably does not mend the small run of `queriers`, whose store is not narrow. Before the change, a second run of that recovered in 12.8 s, and read segments 43 times in its worst 10 s and 10 times in all.

We then logged each read of a segment with its cause, in `queriers` at scale 0.02. Its 24 query nodes had only two cores, and were overloaded before the event, so this shows how loading reads in a collapse, and no more.
Readers read 4,656 MB of old commits whole, and 1,433 MB of new ones. Nodes read 303 MB of their own keys, and 122 MB past late readers. So it matters little that a commit is shared only once.
Each old commit was read whole 3.1 times in each zone, by 2.3 different processes. That includes the readers before and after the replacement, so it does not show how much their disagreement costs.

## With a service's parts apart: 6a701b55

Both causes were reproduced in tests, and mended there: the placement of the largest service in a model of the fleet's shape, and the reads of late commits in virtual time. Neither was first shown on real processes.
The questions, which one machine cannot answer, since it holds neither an hour of 60 million series nor a thousand processes:

1. Does the aged fleet hold after the same restart, and then through a lost machine, a pause, a lost zone, a partition and a lost third?
2. Do 1,000 nodes now get over the loss of a third?

The layout is the last one, but with four cores for each query machine, since the stand-in's router took 0.7 of their three. That is 90 machines and 432 cores.

## Nodes that load agree on the reader

A node passed over the readers that it suspected, and under load each suspects others. Now a replica that is loading waits for the first reader that is not dead. A gap in one that serves still goes to the next at once.
In the test above, with each node suspecting a random half of the others, 20 nodes read 1.9 times in place of 5.9, and 80 nodes 3.5 times in place of 14.6. They loaded in 3.3 s in place of 18 and 21. That is one run of each, and no real cluster has shown the gain.

Giving that reader 1.5 s, and then going on to the others, was worse than no change: 7.1 and 16.1 times. On a narrow store the first reader is always that late.

In a later run of the whole fleet, 48 restarted query nodes had 4,746 whole reads under way for 939 fetches. An asker that got its rows elsewhere moved on, and its readers went on for nobody.
Such a read now stops when its last asker leaves. The gain of that alone was not measured.

Neither question was answered. Three of our mistakes in running it cost most of the time.

**The first restart started only 5 of 48 query nodes,** because our script did not wait for their ports to be free. We restarted them all, and sent the missing five minutes at over twice the fleet's rate.
The query nodes then read 623 GB in 145 s, about ten times what they needed, and the stand-in fell over a minute behind. The dumps showed three causes, which are mended:

- 5,500 gets had 18,000 attempts under way, and 13,300 of those were already receiving their bodies. A get on one server's full link looks lost, since other servers answer later ones. Now a get whose bytes are arriving has two attempts at most.
  In virtual time, a burst on a full link is sent 1.9 times, from 4.4. The price is that a trickling attempt and a stalled one get no third until one times out.
- Nodes that load disagreed on a commit's reader, as above.
- Readers went on with 4,746 whole reads for 939 askers.

**With the first two mended (6c7f3697), a second aged store got through its restart.** It caught up 84 s in 66, and later took nearly three times the fleet's rate for three minutes. Under queries, segments were read about 2.5 times.
But the p99 was 4 to 10 s at once, and from 40 s on operations were given up. After two minutes no query node was behind, and 23 of the 24 generators' machines were full.
By our reading of the code, the one late generator made the others' answers doubtful, and the second check of an hour's panel costs 16 to 64 times the first. That check now has one core. The health checks, 59,000 a second, added to it.
We took no profile of a generator. The earlier aged run may have suffered from the same. The slow first 30 s are not explained.

While we sent that gap again, beside generators that had not yet ended, one server of the stand-in died, probably for want of memory. That lost the aged store. A next start aged a store by mistake.

**A new store went through lost machines and a lost zone with nothing given up, but not through a lost third.** [The figures](earlier-runs.md#the-whole-fleet-up-to-9c8b5b76) are with the earlier runs. There were no health checks, so no pause or partition either.
Its generators skipped the second check while their core for it was taken, which the present ones do not. So the 877 undecided answers may not have had it.
From 30 s after the loss until the load ended, 110 s after the nodes were back, reads were given up with "commit has not arrived": 6,835 timed ones, about the largest service's share. Segments were read 2.5 times by then.
The audit passed afterwards. We have no dump from that time. The thousand nodes were not run, since 246 had failed the same loss.

## What to do next

- Find why some shards of metrics never catch up under load once both owners are lost. Suspect a part of the largest service, whose tail takes rows on one core, and the scans that wait for it.
- Give the generators machines of their own, and show on one machine that several of them bear an aged store while one is late.
- Then run the aged fleet, a pause, a partition and the thousand nodes.
