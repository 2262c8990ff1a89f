# One scheduler on each node

## The problem

At scale 0.1, with two and a half times the cores that it needed, one person's search of an hour of logs took the rules' p99 from 0.2 s to 1 s. A backfill
took away another tenant's reads for a minute. Every earlier [overload](overload.md) had been given a control of its own: a gate, a turnstile, a throttle, a brake,
turns for cold scans, turns for decoding, and twelve fixed fractions of the memory that added up to more than all of it. None of them knew about flushes or merges.
Several judged the CPU by how late a timer fired, which the simulation cannot see.

[The architecture](../spec/design.md#sharing-cores-and-memory) describes what replaced them. This page is about the choices.

## How long work gives way

Go has no priorities, so something else must keep a search from delaying a rule. I built five ways into one binary, which changed between them every 5 s.
One query node had two cores to itself, at scale 0.015 with ten minutes of data, while the benchmark's `incident` ran. A separate client asked about 50 small rules a second.
Each way had four turns and about 1,000 of those rules. It is one run, on a busy machine.

| Way | Rules' p50, ms | p90 | p99 | Cores used |
|---|---|---|---|---|
| Long work never waits, on 8 threads | 8.6 | 21.4 | 46.3 | 2.00 |
| **It gets the slots that short work leaves, in pieces of 2 ms, on 8 threads** | 1.8 | 5.4 | 9.9 | 1.96 |
| The same on 2 threads | 12.9 | 30.0 | 49.7 | 2.00 |
| The same on 8 threads, and one core is kept idle | 1.9 | 4.4 | 12.9 | 1.36 |
| It has two slots whatever short work does, on threads of nice 19 | 1.9 | 4.9 | 10.1 | 1.78 |

Slots are as quick as anything else, and leave the least idle. They need the [spare threads](aged-store-costs.md#a-rule-waits-for-a-thread): with two, both are busy
with long work, so Go does not notice that a request has arrived, and there is nobody to ask for a core. An idle core costs a third of the
machine and buys nothing. Low priority works too, but a thread cannot get its priority back without a privilege, it gives no class a least share, and the simulation cannot see it.

I did not try pacing by Go's scheduling latency. With spare threads it is the kernel that makes a goroutine wait, and that figure does not include it.

## Nothing to release

The usual interface is to run a function while holding a slot. But a scan reads the bucket, fans out, and waits on caches, several calls deep, and each of
those would have to know whether a slot is held. One mistake would be a deadlock on a node with two slots.

So work only calls `Yield`. The bucket's client and `round` give the core back, and the next `Yield` takes one again. A core that is held for 50 ms is
taken away, so a forgotten wait costs time and is counted. In the first 20 s of the incident above, and the minutes before it, that happened four times.

CPU is measured as the time for which a core is held. That counts too much on a crowded machine, but it is the same in the simulation's virtual time.

## A read that is barely long

In the order of the classes, a flush goes before every long read. So a rule of 60 ms became long after 20, and then shared an eighth of the cores with the searches:
172 ms in a test in virtual time. A long read now passes flushes, beyond their quarter, until it has used 100 ms. The same rule takes under 75 ms.

That backfired when all query nodes were replaced. Reads of a cold cache are barely long, and passed the warming that would have ended them: 45 s to recover in the
simulation at 12 nodes, against 15. So they pass nothing while a cache is being warmed, and `queriers` meets its target at 12 and 48 nodes.

## Refusing

The signal is the wait for a slot, which each scan brings back with its answer. The first limiter had one window for each tenant, which every request moved by an eighth
of a place. It passed its own tests. In the simulation's `overload` at 12 nodes, reads fell to 52% of capacity, with 2,400 scans queued at the shards:

| What was wrong | Now |
|---|---|
| Quick answers from idle shards raised the limit as fast as a hot one lowered it | A tenant has a limit for each shard, and one for reads of several |
| A read whose client gave up brought back no wait, so the worst cases raised the limit | Its time counts as a wait |
| From a window of thousands, an eighth of a place at a time was far too slow | A request that waited eight times the target takes away almost its whole place |
| A read left the window when it became long, so nothing bounded those | It stays, and its waits count a twentieth |
| A limit lapsed a second after the last answer, though searches took thirty | It lasts as long as its requests take |

Fresh rows go before reads, so at twice capacity the writes still took more than before, and the reads less. A query node now also asks for fewer writes when
short reads have waited 50 ms while fresh rows have more than their eighth. Two seeds of the same scenario, as parts of the capacity that each run found:

| | Capacity, times the standard load | Writes | Reads |
|---|---|---|---|
| Writes are slowed only when commits are 750 ms late | 3.5, 4.0 | 163%, 134% | 88%, 67% |
| **And when they crowd out reads** | 3.5, 3.1 | 100%, 118% | 116%, 131% |

At first any tenant's waiting reads counted, so a flood of reads got an innocent writer slowed. A review found that, and now only a tenant's own reads do.

With that, the first seed gave writes 113% and reads 92% of the same capacity. The rule has a price: in the second seed the capacity that was found is lower, which also flatters that run's shares. All four recovered within 10 s, though
the flushes that they had put off kept the query nodes busy for over 40 s more, and some searches were given up meanwhile.

Refusals used to be paced, so that retries could not take all of a node's time. A request now waits for a second before it is refused, which does the same.

## Memory

A query does not know what it will need, and must not wait while it holds some, or two could wait for each other. It can always start again, though. So one that finds no room
gives everything back, waits for twice what it had asked for, and starts again. A write cannot be read twice, so it gets 429, unless it is the only one being decoded.
Without that exception, the simulation's nodes with very little memory never took a write again.

That rule is not enough across calls. A query holds its replies while it waits for more scans, and a review found three queries that so took the memory which their own scans
were waiting for. Now one scan at a time may start again without room, which overdraws the budget by a sixteenth of the memory at most. The same review found that a
large rule queued behind its tenant's unread answers, so rules have accounts of their own.

There are no shares for tenants. An account may hold a multiple of what it leaves free, as a switch shares its buffers between ports. I began with twice. A tenant has
several accounts, though, and with slow forms, slow writes and their connections one left another no room for a query of 13 MB, on a node of 256 MiB. A tenant's accounts now hold once what they leave.

The tails keep a fixed limit of half the memory, since a commit must never be refused for a search's sake. They are counted in the budget, so that other work sees them.

### A query that was sometimes too large

The history checker, on nodes of 768 MiB, found a lookup of a 4 MiB trace that got 422 a few times in a run and was answered otherwise. Two guesses failed:
narrowing the scan's fan-out as its answer grew, and not charging for repeated spans. A third, that one uncached directory was charged twice, did not survive a measurement, which
showed a peak of 25 MiB against the limit of 48. So we logged what a refused scan held. It had 17 KB of answer, and 41 MB of directories and row groups in flight, though
its fan-out should have been 24 MiB. A scan's context comes from a client or a peer and had no scheduler, so every scan had sized its fan-out for unlimited memory. The tests of spans set that size directly.

That was the cause, but the measurement also showed the same lookup charged 25 MiB with a cold cache and 14 with a warm one. So a scan now borrows what it holds while it reads a piece of a block.
That draws on the node's budget, and does not count toward the query's limit. The narrowing went again. A scan that starts again may now overdraw the budget by an eighth of the memory.
What a query of metrics keeps still depends on whether its rows come from the cache or from blocks, and what a query of logs keeps on how many workers it had.

## Whose writes to refuse

The old rule blamed whoever wrote most. In a backfill that can be the fleet, which has done nothing new. A query node now compares each tenant's last 30 s with seven eighths of its last
half hour. A new flood is blamed even if it is the smaller, and under a lasting overload the largest is.

Once a lone tenant is refused there are no commits, and so no replies to announcements that could renew the news or end it. So an ingester that has heard it asks the query node itself, until it is no longer true.

## On small real clusters

One run each at scale 0.015, on a new store, with minutes of 30 s. One query node had two cores, and two ingesters shared two more with the store and the generator.
The worst p99s are of windows of 5 s, which hold so few timed reads that a p99 is nearly a maximum.

| | Main job: steady, whole event, worst window, ms | Rules: steady, worst window | |
|---|---|---|---|
| `incident` | 321, 261, 282 | 7, 19 | all 1,519 questions answered |
| `backfill` | 302, 319, 428 | 16, 58 | 260,000 rows a second, and no 429 |

So `backfill` missed its target of 1.25 times steady, in two windows of thirteen. The ingesters' cores bounded it, so it never tried the query node's limits.
On a node of 1 GiB, ten tenants with 2,000 groups due every second left another tenant's rule of 1 s under 1.3 s late. A flood of 30 MB pushes got 48 refusals, and the tenant beside it none in 275 requests.

## Overload and backfill at scale 0.05

Three query nodes had two cores and 8 GiB each. In `overload` ten ingesters shared three cores, and those were the limit. The stores were at most 200 s old, and each line is one run.

| `overload` | Its minute | Capacity | Writes | Reads | Recovered after |
|---|---|---|---|---|---|
| The scheduler as first built | 24 s | 2.0 | 68% | 179% | 1 s |
| Longer waits before a refusal, and a budget for all resends | 20 s | 2.0, given | 82% | 174% | 1 s |
| **With all that is described below** | 60 s | 2.0 | 101% | 177% | 0 s |
| 9094751, before the scheduler | 60 s | 2.0 | 122% | 189% | 1 s |

So here the scheduler meets the target, and takes fewer writes than the version before it. Its first 10 s are also worse: the rules' p99 was 2.6 s against 0.2. A limit starts from the number
under way when the first late requests end, which by then is hundreds. The shorter runs have more of that onset in them, so the first three lines overstate the gain.

**Refusing is not free.** I was wrong that a second's wait paces the retries. 12,000 clients came back to be refused 8,000 times a second, and about 30% of the ingesters' profile was HTTP and refusing. A request
now waits up to 4 s while many wait. Also, nearly a third of the writes were handed over twice, because a batch that its flusher had not yet got was sent again outside the budget. Putting all of those under the budget broke
the test of an ingester whose hand-overs are all lost, so they are free again once three in a row have not arrived. I made both changes at once, and do not know what each gave.

**When the query nodes are the limit.** To see that, I gave three of them four cores in all and the ingesters five, at scale 0.033, with minutes of 30 or 40 s.

| Writes are slowed | Capacity | Writes | Recovered after | |
|---|---|---|---|---|
| whenever a read has waited 50 ms behind fresh rows | 2.0 | 106% | 21 s | One burst at the ordinary load made writes wait 3 s |
| only once reads have queued for 1 s | 2.3 | 191% | 0 s | The backlog was still growing at the end |
| after 200 ms, if indexing has long had over its share | 2.3, given | 190% | never | The tails filled, and the ordinary load got 429 half a minute later |
| **and when it starves flushes that must make room** | 2.3, given | 153% | 3 s | |

In the last run a second replica also no longer repeated a late flush while its own were queued. I inferred those repeats from the flushes' length, and did not count them. Even then writes were refused outright for a
part of the overload, so the slowing comes late. Reads went on at about 190% in all four.

A step of the search now counts only if nothing is given up and no shard is a minute behind with its flushes. In these runs the p99 always failed first.

| `backfill`, full length | Main job: steady, worst, ms | Rules' worst | The other tenant |
|---|---|---|---|
| Before the changes to the slowing of writes | 278, 330 | 56 | 845,000 rows a second, and no 429 |
| **After them** | 283, 337 | **139** | 724,000, and 260 refusals |
| 9094751 | 271, 313 | 35 | 858,000, and no 429 |

The fleet never got 429. The last build missed the rules' 100 ms in one window of thirteen, 80 s into the backfill, when flushes were a minute behind and the nodes had nearly twice their earlier memory. I do not know whether the changes
caused that, or where the other tenant's few services fell. A backfill is not slowed for the sake of another tenant's reads until memory is short. Neither scenario has been run on an aged store, where the query nodes have less to spare.

The ageing rush was no slower than at 9094751: 285 s of the fleet in 38 s against 240 in 35, at scale 0.025 on eight cores.

## At scale 0.1

[On separate machines](../docs/performance.md#the-scenarios) `incident` and `backfill` both miss, with the rules' p99 at 170 to 230 ms. In 20 s of an incident the query nodes were 95% busy, and short reads
waited 6 ms on average each time that they queued for a core. Long work may run beside short work for its least share, so the kernel then divides two cores among up to four threads and the collector. We suspect that, and have not tested it.

A node of 256 MiB on 22 crowded cores once reached 274 MiB while its store was down, against about 195 on a quiet machine. The old turns for decoding had followed the memory, and the scheduler's slots followed
only the cores. A node now uses one core for each 128 MiB. We did not reproduce the failure, so that cause is a guess.

## What is left

- Calls between nodes, TLS, HTTP and the garbage collector are not scheduled. They get what the kernel gives a waking thread.
- Under a CPU quota there are no spare threads, and the third row of the table applies.
- Long reads share their cores equally, so hundreds of them can all be slow together.
- A query that starts again for want of memory loses the work that it had done.
- A backfill shares segments with the other tenants, so it makes their uploads longer until it is slowed.

## The classes and the budget in full, as of 8170ebf0

| Class, in order | Work |
|---|---|
| control | pings, checkpoints and proofs, which never wait |
| fresh | decoding writes, and adding commits to the tails |
| short read | every query, until it has used 20 ms of CPU on one node |
| keeping up | flushing tails, and loading shards |
| long read | the other queries |
| merge | merging blocks |

Earlier classes go first, but each has a least share of the cores, so none starves. Within a class, the tenant that has lately had least goes first.
A tenant's rules count as a tenant of their own, and so do its live tails. The warming of a cache goes before flushes while no other replica serves, since reads are long until it is done.

On Linux the scheduler compares the time for which its cores were held with the CPU that the process got. If other processes had some of that time,
work is charged only for what it is likely to have had.

**Memory** is one budget for tails, buffers, connections and running work. The caches use whatever is free, and shrink when it is needed.
A tenant's work may hold only as much as it leaves free, so there is always some for the next tenant. A flush or a merge waits for its memory before it starts, and reads leave a waiting merge what it needs.
A merge takes as many blocks as fit in a task's memory beside its writer. If even two do not fit, or a flush does not, the job takes the rest from the budget, up to half of that in all, and caches and reads have that much less. That rest never takes the last 32 MiB that tenants have between them (or a task's memory, if that is less), so their rules and writes go on beside a long merge.
A query that finds none gives back what it has, waits, and starts again. No wait is for ever: parameters, queries and scans have accounts apart, one query and one scan at a time
may run without room, and work whose share is too small even on an idle node gets what the budget has left. A query gets 422 if what it keeps passes its own limit. The pieces of blocks that it is reading at that moment do not count toward that.
