# One failure detector

## The problem

Nine pieces of code each decided whether a peer was there. The directory had four booleans for it (down, pinging, lost, gone). The roll call, the scans,
the turns and the readers of segments each had timers of their own, and a caller had to remember to report a peer that was slow. Four thresholds of the cluster's size decided
when a node was cut off. They disagreed: a query node that fell silent held up the settling of every commit for a second, while scans had long stopped asking it.

## What it is now

`internal/health` has three states, and every call between nodes but the leader's heartbeat passes through it. These were the choices.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When to ping | when a call has failed, is late, was given up or waits in silence | Heartbeats or gossip among all. A node needs to know only of the peers that it calls, and its calls already show that. We did not build the other |
| How to count silence | in ticks of the detector's own loop | By the clock, a node that wakes from a pause finds everyone dead |
| A broken call | makes its peer suspect, and a refused ping then makes it dead | Dead at once would end all the other calls to it, for one reset stream |
| When all pings are slow | a peer has as long as is usual, up to 1 s | With a fixed 150 ms all are suspect, and that says nothing |
| Pings of the dead | at most 80 a second from a node, the longest unpinged first | |

A silent peer is suspect 300 to 450 ms after a call to it began, or about 150 ms after a late call has had it pinged. It is dead after 3 s.

## Being cut off

A side of a partition costs the bucket about as much as a zone does, whatever its size: it makes its own commits and reads all the others'. So the thing to bound
is the number of sides. A node refuses its clients if it reaches less than a 32nd of the members. For a node that is wholly alone, that
comes to the same as the old threshold of 32 members, and so the tests of partitions did not change.

We thought of a rate of requests for such a node, falling with the cluster's size, and did not build it. One admitted query of all services loads every shard, so a rate bounds nothing.

**The first version was a storm.** To count the members that it reached, a node that heard nothing had three more pinged for each that was suspect. Among nodes that are only short of CPU,
that connects every pair. 200 ingesters on four cores took 100 s to become ready, and the simulation of 1,000 nodes made 116,000 calls a second after a third fell silent.
Now eight members stand for all. A node on a side with 30% of the members finds all eight dead about one time in 17, and then [looks further](bugs/k53-a-large-side-refuses.md).

## Hand-overs that fail while pings pass

No detector of peers can see this: the flusher is alive, and its cues arrive. A sender's writes went back and forth until they timed out.
The first idea was to flush alone once a write had come back three times. But writes also come back when the store hangs, and then every ingester would open lanes at once.
So a flusher says that it has a hand-over, if committing takes over 200 ms, and only those that never arrived count. Several that are lost together count once, or killing three flushers would do it too.

## Measured

In the simulation, the main job's worst p99 in any 10 s when a zone dies, with nothing given up:

| | 12 nodes | 48 nodes |
|---|---|---|
| Its nodes refuse connections | 462 ms, at 2051b10 | 341 ms |
| They fall silent, and the clients' load balancer leaves them after 600 ms | 809 ms | 798 ms |
| The same, after 50 ms | 344 ms | not run |

So the target of 600 ms is missed for a silent zone, because its own clients wait for their load balancer before they try elsewhere.
Nine real processes at scale 0.01, on a new store, had 301 ms when a zone was killed.

## What is left

**Many ingesters on very few cores still collapse.** We started 100 on two cores, beside the stand-in, and gave them 60 writes a second as soon as all were ready.
9094751 had a p99 of 12 s for acknowledgements in the first 10 s, and served about a quarter of the writes, in its one run. Of three later builds, one had 4.4 s and then 0.5 s, and two gave up nearly everything.
In the two, the nodes reported for half a minute and more that the stand-in did not answer. Over half of a profile was the kernel and the runtime waking threads.
Since then the detector ticks a third as often while all is well, which did not end it, and a sender goes by the detector and not the clock before it flushes alone, which we have not tried there.

The test with 200 ingesters passes on eight cores, and collapsed in all three runs on four, before any write. A survey that hears from no writer within 150 ms reads every lane instead.
Twelve nodes were doing that, at about 1,000 GETs a second, and they answered pings so late that the lead passed on every 8 to 20 s.
We had lenders say that they were working, and asked no standby after the second suspect one. That did not end it, so we did not keep it.
A survey now waits for each writer until the detector suspects it, and no longer for 150 ms by the clock. That is one timer less, but the test still collapsed on four cores, in its one run.

## The rules in full, as of 8170ebf0

Suppose that a query node hangs. A scan that was sent to it is late after about 16 ms, so it goes to the other replica too, and the caller pings the
silent node. 150 ms later that node is **suspect**, and after 3 s it is **dead**. A node that refuses a ping is dead at once.

| A peer that is | |
|---|---|
| alive | is called as usual |
| suspect | is called only when no live peer would do, and no commit waits for it |
| dead | is not called until it answers a ping again |

Each node has one **failure detector** that decides this. It pings a peer only when a call to it has failed or is late, and it does not count time in which its own node was paused.
The longer a peer stays in doubt, the less often it is pinged, so a node that is slow does not get more to do for it.

Every call that several peers could answer goes to the first, and on to the next if that one fails, becomes suspect or is later than usual. That second attempt is a **hedge**.
Each destination has a budget for hedges and retries. So one bad peer is always bypassed, but when all are slow, hedges add little load. Requests to the bucket are hedged in the same way.
