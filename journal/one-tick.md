# One tick for housekeeping, and one probe of the bucket

## The problem

A thousand idle nodes took four or five cores, and each start sent about 70 requests to the bucket. On eight cores they [did not finish starting](bugs/fle-1-208-nodes-after-a-fault.md) for minutes.
The chores themselves cost next to nothing. The cost was waking: 24 periodic waits fired apart, and each woke Go's monitor thread too.

## The tick

| Option | |
|---|---|
| One tick a second, always | A sketch took an ingester from 2.6 to 0.7 millicores, but a slow node was noticed ten times later, and a burst got its threads a second late |
| Timers of their own, rounded to a grid of the clock | Not built. A grid of exactly 100 ms stays in step with a CPU quota's period, so lateness would be seen always or never |
| Tick faster after a late tick | Not built. On a machine with too many processes, each would then wake ten times as often |
| **One timer, every 100 ms while there is work and every second otherwise** | Chosen. It is `round.Tick` |

Work is any write or read, and any other class of task that has lately had over a hundredth of a core. I first counted every task, and query nodes then never fell idle, since they trim their tails at each checkpoint.
The first write ends an idle tick at once, so under load lateness, threads and memory are watched as often as before. The failure detector keeps its own clock, which already stopped while no call was under way.
**The price** is that a node which is slow and idle needs about 8 s to show it, in place of 1.

| Periodic waits | Timers before | Now |
|---|---|---|
| The process: lateness, threads, the collector's pace, the heap's profile, trouble with the bucket | 5 | the tick |
| The memory limit | 1 | the tick while idle, and its own under load |
| Membership: the stored roster, stepping in, reuniting, stand-ins, departures, idle connections | 6 | the tick |
| Two lanes, kept commits, timely commits, the sweeper | 5 | the tick |
| A query node: replicas, flushes and each shard's, merges, purges, holes, the cache of blocks | 7 | the tick |

The waits that end in a call keep their timers, since its reply wakes the process anyway: heartbeats, proofs, and reading the checkpoint, the access policy and the rules.
One named duration went, and three came: the two periods, and the wait for another node's probe. The tick belongs to the process, so the simulation, which has many nodes in one, does not run it.

## The probe

| The record is keyed by | |
|---|---|
| The store | No: one node may come through a caching proxy, or by another endpoint |
| The endpoint, for ever | No: the server behind an address gets replaced |
| **The endpoint, bucket, prefix and proxy, and the machine if that is on loopback, for 10 minutes** | Chosen. It lies under `probes/`, where the sweeper already deletes at that age, so it needs no format and is in no backup |

A node that finds the record still makes 20 requests that try all that a commit relies on. If they fail, the whole probe decides.
What it takes on trust for those minutes is the order of listings, multipart uploads and deletions.
At first it made only eight, with no race, listing or checksum, which [could lose data](bugs/twr-1-a-record-vouched-for-another-server.md). The figures below are for those eight, so add 12 requests for each node.
Nodes that start together would all find no record, so the first puts a claim and the others wait for up to 4 s. A node that is killed while it probes costs the next one that wait.

## Measured

The old build is 686565e8 with 1,000 nodes, and 3012ee29 with 150. Runs were by turns, and 23% of the nodes were query nodes. Each node's figure is the median of its role.

| | Old | New |
|---|---|---|
| 1,000 nodes on 28 quiet cores: all ready, s | 12.8, 7.6, 8.0 | 5.6, 5.6, 5.2 |
| Requests until then, and the puts among them | 69,000 to 72,000; 29,000 | 28,000; 5,500 to 5,900 |
| Cores, from 10 to 20 s later | 5.2, 4.4, 4.6 | 3.4, 3.3, 3.3 |
| Cores, from 35 to 40 s later, in one run | not run | **1.3** |
| Millicores then: an ingester; a query node; the leader | | 0.63; 3.0; 123 |
| 150 nodes on four cores: an ingester's millicores; wakes a second | 4.3, 3.9; 127 | 0.89, 0.80; 10 |
| A query node's | 7.3, 6.8; 194 | 3.2, 3.4; 55 |

The requests are the probe's gain, and the idle figures the tick's. Why the first half minute costs over twice as much was not traced.
**So an ingester meets the target of one millicore, and a query node does not.** It makes three calls a second, and a third of its time is Go's scheduler with at least eight threads.

## A thousand nodes under load still fail

Scale 0.05 started at once on the new nodes, and a third were killed 20 s later, the leader among them. The stand-in and the generator had four cores of their own, and used 2.2.

| Query nodes | Build | Before the loss | After it |
|---|---|---|---|
| 234 | old, one run | collapsed from the first second | no recovery in 40 s |
| 234 | new, three runs | the same | the same |
| 234 | new, scraped every 30 s in place of 2 | The run did not end in its time | |
| 234 | the same, with `GOMAXPROCS=2` | collapsed | writes came back after 30 s, and reads did not |
| 120 | the same, without that | collapsed | the same |
| 48 | the same, two runs | the acknowledgement's p99 was 9 s and then 14 | **recovered after 20 s.** One operation was given up, and nine. No answer was wrong |

So the target is missed, and what fails is the start of the load, before any loss. From 2 to 6 s the ingesters took 22 of the 28 cores, evenly, at 24 to 28 millicores each for about one write a second.
The flushers then got no more than the rest. With 48 query nodes a calm second still cost 12 to 19 cores, where a dozen nodes need about 3 for that load.
Sixty ingesters at that rate on another machine took 9 millicores each, with the profiler and scrapes, and no function stood out. I suspect first connections, fresh memory and cold caches, and measured none of them.
One write a second also keeps the tick at its fast pace. Try next a load that rises in steps, and a profile with the kernel's part.
