# The door: one place that refuses

## The problem

Eight nodes kept their capacity under four times the load, and forty did not. Each node let in at least one read for each tenant and route, so forty together let in
far more than six query nodes could do. The query nodes then refused scans themselves, in two ways with some twenty numbers, after the read had asked for a proof and
had been scanned elsewhere. On three cores the forty-node check ended with a median read of 20 s, and 12 nodes did not serve a minute after its last fault.
Even with a better door alone, after a fault the nodes sent about 700 pings, 450 hedges to peers and 550 hedges to the bucket in each second, and answered no read.

[The architecture](../spec/design.md#sharing-cores-and-memory) describes what is there now. Every figure here is one run, on a machine whose other cores were busy.

## The signal

The old signal was a request's longest wait for a core, and a twentieth of that for a long read. Long reads take turns of 2 ms, so it took 500 of them on a core to be noticed, and the query
nodes needed places for them besides. Strain is all the time that a task stood still, over 100 ms plus eight times its CPU. That one figure covers short reads, long ones, and waits for memory.

It does not see the kernel. Where many nodes share a few cores, the queue is there, and the work that starves is what asks the scheduler for nothing: connections, calls and the store itself.

| What else the door was told | Forty nodes on three cores, 6 minutes | Eight nodes on one core, where 100 writes and 100 reads a second are borne |
|---|---|---|
| Nothing | A median read of 4 to 10 s. Stopped before its verdict | At five times the load, writes took all, and 11 to 50 reads a second were left |
| How late a timer fires | Not built. A process in a session of its own was 1 to 2 ms late on those full cores, though that may be only the kernel's grouping by session | |
| The threads' wait over their CPU, as a strain | No incident, without an audit | It refused at the load that is borne, and fell to 10 writes a second. Refusing does not lower that ratio, so the limit only falls |
| **While that ratio is over 4, all of a request's time** | Passed, with its audit | See the last table |

The last two rows also stop hedges and early pings while the process is starved, and had cheaper scans. What each of those gave alone was not measured.
I first stopped hedges whenever a door held anything back. That would let one tenant's flood of reads take the hedges from everybody's writes, so only starvation does.

## The rule, and what failed on the way

| Tried | What happened | Now |
|---|---|---|
| One limit for all of a node's reads, to learn faster | In the simulation's `overload`, searches held every place, and reads went on at 14% of capacity | A door for each route, which its strained tenants share |
| Every strained request lowers the limit | 800 writes that had been let in together took an ingester's limit to one, and it rested for 4 s, idle. Writes went on at about 60% | A request lowers it only to its own crowd over its strain: 89% |
| The limit lapses when a rest ends | All that had waited went in at once | It lasts 3 s beyond the rest, unless nobody waits |
| The newest always goes first | A burst that would have been done in 2.5 s had its oldest refused | In order, until one is refused |
| In order until one is refused | Clients that wait only 1 s were let in just before they left, and none was answered | Or until one gives up |
| A full door lets one by after 1 s, and at growing gaps | Thirty doors multiplied that, and 12 long reads ended in time where 135 could | After 8 requests, then 16, and so on |
| Any request without strain hands on its place | With 20 tenants, one in eight reads timed out | Only a short one does |
| A rest that grows with the square of the strain | No gain. Thirty doors reached 78% because each forgot in 150 ms which replica was busy | The report of a long queue lasts longer: 77 to 98% |
| Waits behind the warming of a cache are a strain | After all query nodes were replaced, cold reads kept the places of quick ones, and recovery took 30 s where 20 are allowed. Doors by shard did not cure it | They are none |

**Clients that have gone.** Go ends a request's context only once its body has been read, so a write that had waited in the listen queue or at the door was decoded and committed for nobody.
On Linux the node now asks the socket, when it accepts a connection and when it lets a request in. I did not reproduce the ingesters that stayed down for 85 s, so it is not shown that this was their cause.

## Under load

Clients wait 10 s, try again after 1, 2, 4 s and so on, and give up after 30 s. Half of the requests are the checker's small writes, and half its reads. The generator and the store had other cores.

| Nodes | Borne, of each | Offered | Writes | Reads | After the load fell |
|---|---|---|---|---|---|
| 8 on two cores, at b2bf69e | about 280 | 4 times | 109% | 14% | Not seen: the generator fell behind |
| 8 on one core | 100 | 2 times | 158% | 126% | p99 under 1 s in the first 10 s |
| 8 on one core | 100 | 4 times | 207% | 82%, but 50% in the last 20 s. In a second run, from a colder start, **51%** | p99 under 1 s after 10 s |
| 40 on two cores | about 150 | 2 times | 144% | 86% | p99 under 1 s after 10 s |
| 40 on two cores | about 150 | 4 times | 253% | 80%, but **26%** in the last 10 s | Writes were quick after 10 s. The reads' p99 was still 7.6 s |

A flood of 1,500 writes a second at 8 nodes on one core had 1,016, 1,077 and 427 a second acknowledged in its three 10 s, beside nearly all of 20 reads. All was quick 10 s after it. No new node passed 250 MiB of its 512 in these runs.
`pail-lab bench --scenario overload` at scale 0.015, with 5 ingesters, 3 query nodes, a new store and minutes of 24 s, kept 89% of the writes and 172% of the reads, and recovered at once.
The simulation's, at 12 nodes, kept 105% and 128%. The first four rows and the benchmark came before the doors by shard.

**Why four times misses on one core.** Clients that retry turn four times the load into twelve times the requests. A refusal costs about 0.12 ms, most of it HTTP, so refusing took about a third of the core, and an ingester that
had a twentieth of it fell behind even with that. Writes are cheaper than reads and get more than their part. Nothing makes the two doors admit the same share where nodes only share the kernel's cores.

## Why a collapse of the whole fleet did not end

Started cold at full load on 84 machines, 86b9bb8d acknowledged 30 to 55% of its writes, and stayed so. Its counters and goroutines at 110 s showed a circle.

1. Two of 48 query nodes were about 3,000 commits behind, and had 98% of all waits for a snapshot. On each, some 20,000 scans queued for a replica's lock, which each took dozens of times. The commits that they waited for needed the same lock.
2. Those replicas still said that they served. Nearly every panel across all services failed, after it had been scanned on the other shards, and was tried again. Those scans took about half of the query nodes' CPU.
3. The doors did not stop them. Such a read is strained in its first second, and then waits 6 s in silence. A limit lapsed after 3 s without news, and all that waited went in. This step is inferred from the code, and from about 16 such reads under way at each door.

| Change | Its test |
|---|---|
| While strained requests are under way, silence wins one more place, and does not end the limit | Of 300 such reads, about 30 are begun, where 120 were |
| One scan at a time asks for the commits of a replica that is far behind. The others look again every 200 ms | Only that they take turns. No test has the queue for the lock |
| A replica that has needed 3 s to fill a gap says that it is loading, so reads and flushes go to the other | The state that it reports |
| A late call has its peer pinged at most once a second. There had been 9,000 pings a second | None |
| The later fresh proofs are, the less often a node asks for one | 7 requests for 100 reads |

With these and the crew of flushers, a second cold start had all its writes acknowledged. But the owners of the hottest service still fell behind and stayed so, and reads were given up. What each change gave was not measured.

## Four times the load, on twenty nodes that share a core

This still misses its target. 17 ingesters and 3 query nodes on one core bore 200 writes of 40 lines and 200 small reads a second, and got 800 of each for 30 s. The generator and the store had a core each.
Each row is one run, and gives the rates of the last 20 s. Within a run they varied tenfold from one 5 s to the next, so small differences mean nothing.

| The door | Writes a second | Reads | Taken |
|---|---|---|---|
| With the changes above | 140 | 185 | Yes |
| A read counts all of its time when its shard's node is starved, or all its replicas are suspect | 173 | 244 | No: too little for another field in each reply |
| While starved, the mean age of the requests under way is news of strain | 72 | 37 | No |
| That, and one door for all of a starved node's requests, so that reads and writes get the same share | 87 | 200 | No |

None recovered within 10 s. The first two took 20 to 25 s, which is about when the clients' last retries ended.

**The cause is the price of a refusal.** In the last row hardly a request timed out, and each door was down to a few places. But the nodes refused 4,000 to 5,000 requests a second, which at 0.12 ms or more is over half of the core.
The stricter the door, the more retries come. And the kernel gives every process the same share: the 17 that mostly refuse took two thirds of the core, while the flushers, the leader and the query nodes, for which all requests wait, got a twentieth to a tenth each.
No rule at the door can mend that. It would take refusals that cost far less than Go's HTTP server allows, or nodes that lower their own priority, which a process cannot raise again without a privilege.

## What became of the tests

The tests of `sched` that offered scans to one query node now go through one door and through thirty, with the same limits, and with the same loads but as said below. Put in front of the old scheduler, four of them fail.

- Two tested the order of a read's later scans among those that were refused, and one that a limit outlasts a pause. No scan is refused now, and `TestADoorRestsAfterAStrainedRequestAndThenForgetsIt` has the pause.
- One required a refusal right after a lull. Its other half, that a burst is not refused, stays.
- The burst of 2,000 short reads now comes at once. Spread over 2 s it is 10 s of work, of which a door refuses half, as the old one did.
- `TestReadsThatAreBarelyLongAreFinishedInABacklogOfShortOnes` draws each read's kind. By turns, the newest was always of the kind that had just ended, and at one door both this scheduler and the old one fail.
- The case of rules is now `TestARuleIsLetInWhileItsTenantsOtherReadsAreRefused`, in `query`.
- **Two failed, where the old scheduler did better,** until [OVE-8](bugs/ove-8-quick-reads-behind-slow-ones.md) was fixed. I had at first given one of them another route and the other a single door, which hid that.

## What is left

- Go's own queue of goroutines is not measured.
- A process whose kernel keeps no account of its threads is never taken for starved.

## The rules in full, as of 8170ebf0

There is one signal. A request's **strain** is the time for which it stood still for want of a core or of memory, here or at a shard, as a part of what it may: 100 ms, plus eight times the CPU that it used.
A slow bucket is no strain, and neither is a long read's wait behind the warming of a cache. Tenants share the cores equally, so only one that asks for more than its share is strained.

There is one rule. The strained tenants share a limit on their writes under way, and one on their reads. A request with a strain above 1 lowers it, and any other raises it.
The limit lapses after 3 s without news, but only gains one place while strained requests are still under way. Many doors can let in too much even with one request each, so at that limit a door also rests between requests. A request that has waited 3 s is refused, with 429 for a read and 503 for a write.
The tenant that has lately had least goes first. Its requests go in order until some are refused or given up, and from then on the newest goes first. Nothing is begun for a client that has hung up.
Reads have a door for each shard and one for several shards, and graphs have their own. Rules never wait at a door.
While long reads keep a door full, it lets others by **on trial**. One that becomes long is stopped, waits for a place, and starts again. A tenant earns its trials by reads that prove quick.

On Linux a node is **starved** while its threads wait for the kernel four times as long as they run, as when many nodes share a few cores. All the time that its heavier tenants' requests take
then counts as strain, with 600 ms in place of 100. A starved node hedges nothing for being late, sends each put once, and pings a peer only after a second of silence.

Query nodes must index every row, so only the ingesters can relieve them. Query nodes that fall behind name the tenants whose writes have grown most, and
the ingesters slow those down. They do the same while indexing has had over its share for some seconds, and keeps waiting either that tenant's reads or flushes that must make room.
