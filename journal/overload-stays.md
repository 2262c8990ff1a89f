# Overload stays where it is

## The problem

The whole fleet collapsed in two minutes with no fault. Two query nodes got 2.4 and 1.3 of their four cores, and shared a part of the largest service. The leader split that part, their queues went from
10 scans to 400, and retried panels then filled the other nodes. One quiet machine had never shown it.

`pail-lab bench --scenario hot` now does, on four cores. Six query nodes have 0.3 cores each, and after a minute the busiest owner of the hot service has 0.1. At 9c8b5b76:

| Seconds after that | Seen |
|---|---|
| 0 to 40 | The rules' p99 goes from 100 ms to 1 s. The slow node keeps its five shards, and goes on flushing them |
| 40 to 60 | 4 s. Scans and the slow node's own clients wait for its core, so its doors close, and those of the others begin to |
| 60 | The costs count as steady, and the leader splits three shards at once. Every node loads parts |
| from 60 | The median rule takes 3 to 18 s, on all services alike. 7,099 operations are given up |

So there are three causes: a slow node keeps its share, a split comes when it is least affordable, and nothing bounds what waits.

All figures here are single runs. The machine had a load of 90 to 220 from other work, and a hypervisor took up to a third of the busy time of the four cores, so the same work cost more in some runs than in others.
Each run has a new secret, and so other shards. The slow node had from 2 to 6 of them.

## What each change gains by itself

The simulation is `TestAHotServiceWithASlowOwnerSlowsOnlyItselfAndNotForLong`: a service needs 4.5 cores, and its owners have 3 and 1. Each row has only that change, and is from before the last changes to how a refused read waits.

| Change | The hot rules' p99, from the start; after 30 s | Elsewhere |
|---|---|---|
| None | 21 s; 21 s | |
| A bound on scans | 29 s; 22 s | On real processes, no gain either: 3.3 s against 3.5. It makes no CPU. With 36 nodes calling at twice the capacity, 38 of 40 panels a second took under 1 s, against 12 to 21 |
| The bound, and full shards first | 30 s; 22 s | In a test with 64 shards, panels that wait and are retried for 20 s send the others no scan. Without it they sent 2,300 |
| The bound, and a third replica | **246 ms; 95 ms** | It needs the bound, whose refusals are its signal |
| Placement by capacity | **1.1 s; 60 ms** | On real processes the slow node goes from five shards to one in 10 to 20 s |
| A door for each run of shards | 25 s; 25 s | That service has one shard. In a test, another service of several shards no longer waits at all |
| No hedge into a queue | 21 s; 21 s | No gain was seen, so it was removed. A full replica refuses a hedge anyway |
| All | 155 to 292 ms; 60 ms | |

Three were not timed by themselves. An older graph no longer replaces a kept one, and one scan serves all the parts that are still in one replica. Earlier trials had put those at a half of a panel's cost under retries, and a third of a scan's just after a split.
And a shard is split for its cost only if an owner has more than its share. Before that rule, a run split four parts into eight on evenly busy nodes, and the rules took 3.7 s for 20 s.

## On real processes

The rules' p99 in ms, as the median and the worst of the windows from 30 s after the event. The target is 250.

| Build, and length | The slow node's services | The others | The others, if the client called another node | Given up |
|---|---|---|---|---|
| 9c8b5b76, 110 s | 3,261; 4,041 | 3,212; 3,922 | 117; 473 | 0 |
| 9c8b5b76, 330 s | given up | given up | given up | 7,099 |
| Without the rule on splits, 330 s | 488; 3,750 | 280; 3,411 | 99; 709 | 0 |
| With it, 330 s | 4,600; given up | 4,248; given up | 1,559; given up | **5,617** |
| With no moves back to a weak node, 280 s | 568; 1,105 | 293; 632 | 92; 142 | 0 |
| **With no moves to a full node,** 330 s | **311; 654** | **193; 388** | **75; 147** | 0 |

In the last run the worst 10 s before that were 610, 376 and 125 ms, and all 94,291 answers were right. But its slow node began with three shards where the one that gave up had six, and no shard was split.
So it does not show that the last two rules prevent that collapse.

Two things were left then. A sixth of the clients called the slow node itself, and to parse, fan out and join their queries took most of its 0.1 cores.
And the run that gave up had all five other nodes at their ration, where clients that retry turn a small excess into a collapse. The next three sections are about those, and about starting under load.

## A slow node's own clients

| Option | Why, or why not |
|---|---|
| Refuse them, as a starved ingester does | Grafana does not retry |
| Redirect them | Behind a balancer, a client cannot reach another node |
| **Pass the whole request to a fit node** | It costs the slow node one call. The reply is held whole, up to 1 MiB, so a failure of the other node is invisible, and a slow client holds no memory there |

These runs have sheets, and minutes of 20 to 30 s. Their windows have 3 to 5 s, so a p99 is about the fourth slowest of a window. Before the event it is 40 to 360 ms. Each row is one run with a new secret.

| The rules' p99, ms | The slow node's shards, at first and in the end | The other services' worst, in the first 30 s | Then: its services, median and worst | The others |
|---|---|---|---|---|
| No passing on, and no placement by capacity | 3, 3 | 4,102 | 1,774; 3,863 | 1,774; 4,000 |
| With both, and a tenth of the cores stolen | **6**, 3 | 1,425 | 255; 1,439 | 157; 1,010 |
| And a stopped node believes what it gets | 4, 1 | 971 | 196; 823 | 119; 684 |
| The same | **6**, 2 | 1,567 | 240; 819 | 134; 654 |
| And no bound on a stopped node's scans | 5, 2 | 1,819 | 96; 296 | 77; 273 |
| And a slow node that lacks capacity does not flush | 5, 1 | 741 | 138; 1,328 | 145; 1,138 |
| And its scans count thrice when a replica is chosen | 3, 1 | 610 | 187; 434 | 98; 260 |
| The same | **6**, 2 | 1,078 | 168; 802 | 114; 767 |
| The same, for the full 330 s and in windows of 10 s | 4, 1 | 698 | 265; 1,418 | 186; 712 |

Nothing was given up, and no answer was wrong. So six shards no longer collapse it, and the scenario still overloads a node that gets no help. **The target of 250 ms in every window is not met,** though the medians are about there.
The runs differ more than the last five changes do, so the rows do not show what each of those gains. With one or two shards the slow node still uses 0.07 to 0.1 of its 0.1 cores.

## When every node is full

`TestLargeWhenEveryNodeIsFullReadsGoOnAtCapacityThoughClientsRetry` offers six nodes 1.5 times what they can do for 40 s, in reads of 30 ms. They answer 88% of that capacity throughout, with or without the bound on scans.
The clients that wait keep the nodes full for 30 s after the excess has ended, which is when the last gives up. The test found refusals that took 5.5 s: a read that failed its trial waited at the door twice.

**Cheap reads still collapse.** The six rationed nodes answered about 630 reads a second, of 1.5 ms each, and were offered 1.3 times that for 35 s, and then half of it. This was before sheets, so the reads also grew dearer as their windows filled.

| Answered a second, in each 5 s | During the excess | After it |
|---|---|---|
| As it was | 591, 516, 601, 505, 366, 270, 215 | 58 to 107 |
| Full shards are asked ever less often | 546, 611, 491, 381, 242, 91, 41 | 45 to 71 |
| And refusals get a 16th of the CPU, beyond which reads wait longer | 414, 304, 319, 282, 191, 224, 151, with a sixth of the cores stolen | 16 to 75 |
| That, without the bound on a stopped node's scans | 619, 531, 578, 559, 470, 332, 293 | not run |

The cause is arithmetic. A refusal comes within 3 s, so a client that tries for 30 s makes nine attempts. Each takes about 0.25 ms, of which Go's HTTP server has a third. Nine of them cost more than the answer,
so once most reads fail, their attempts alone fill the nodes until the clients give up. Even refusals of 0.15 ms would. Only later refusals lower the number of attempts. That was the last two rows: it slowed the fall and did not stop it,
since clients then timed out and connected anew, and it breaks the promise of 3 s. It was not kept. The whole fleet is far from this: nine attempts at each of its reads would take 4 of its 190 cores.

## Starting under load

`TestLargeANewStoreCarriesAServiceOfFiveNodesWithinFifteenSeconds` starts the load on 24 idle nodes, with a service that needs 1.6 cores to be added to one tail. "Recovered" is the second from which every p99 of the rules is under 1 s.

| Build | Recovered, s, with several secrets |
|---|---|
| As it was | about 25 and 35 |
| The commits that a replica has stand for those that it lacks | about 23, and 14 |
| And the next two mends below, and a measure is repeated until its commits have come | 12, 13, 16, 17 |
| That, after sheets and the new way of loading | 13, 13, 15, 19, and about 22 |
| And a shard that is loading is split only at twice its bound. Not kept | 10, 13, 16, and about 25 |
| Or none is split under twice its bound in a store's first five epochs. Not kept | 14, 15, 15, 18 |

- **The hotter a shard was, the less hot it seemed.** Its replicas measured only the commits that they had added, so it was cut in two where it needed eight parts.
- **The first writes set off dozens of small splits and moves,** and while an eighth of the shards were loading, the hot one was not split again. Now only a recovery stops that.
- **A young node put off every replica beyond an eighth of the shards.** In a run of the whole fleet, the new owners of the hot parts began 19 s after the split, and then needed 3.
- Those two full owners meanwhile refused 15,000 scans a second, since each waiting read asked ten times a second. In a test with 60 such reads, 12,700 askings are now 2,000.

I expected that the small splits and moves would have to wait, an eighth of the shards at a time. That gave 11, 13, 12 and 16 s against 12, 13, 17 and 16, was worse on nodes with half of the cores, and slowed the spread to new nodes. It was not kept.

**Who loads what** was changed by tests of placement alone. A replica reports its progress, and loads are shared out by what is left of them. Of 48 nodes that come within some seconds, none then has more than one shard over its share, where one had two.
A replica that is half loaded stays. One that has only fallen behind is named before one that has nothing.

In two runs that replaced every query node, the last shards sat for 30 s on one node whose host took over half of its time. So no slow node begins a shard that nobody serves, and a fit one races it if it has begun.
An idle owner also races a loader that has several shards, or any of the last eighth. A racer never displaces the loader, since loading may make it slow in turn.

While an owner is lost, a shard whose only replica is on a slow or full node gets another. That was meant for a lost zone, in which the generators saw p99s of 3 to 12 s.
But the nodes answered all but 0.4% of those queries within 2.5 s, and refused at most 250 scans in 10 s, so that wait was mostly elsewhere. With these rules, nine small query nodes of which one was slow met `zone`, and recovered from `queriers` in 12.8 s. That is one run on a young store, with nothing to compare it with.

## What failed, and wrong guesses

| Tried | What happened | Now |
|---|---|---|
| The bound first, as the cure | It moved the queue to the callers, and the slow node stayed full | Placement is the cure, and the bound its signal |
| A refused read starts again after a second | A wide read on one node would be refused because of its own scans, for ever | One that has had any reply insists after that second. So the bound is soft for reads that did not know that the shard was full |
| A shard counts as full for a second | Doors rest for longer, so each panel found it forgotten, and paid at the other shards first | It counts until it has also taken a scan |
| Long scans fill a node at a strain of 1, 3 or 6 | Each refusal wasted 20 ms. At 1 and 3 quick reads took up to 200 ms, and up to a sixth fewer long ones were answered | At 12, which is a backstop. Long scans still share the cores, and are not served in order |
| Capacity is learned only while all cores are handed out | A throttled node spends much of its CPU outside the scheduler, and took 30 s to learn | Timers that are mostly late count too |
| Those timers may also raise it | They showed 0.3 cores for 0.1, and shards came back | They only lower it |
| A slow node does not flush | Under a quota each flush makes its node slow, so the duty would go back and forth | Only one that also lacks capacity does not |
| The usual guards on moves | The weak node's heartbeats were late and its replicas behind, and either stopped all moves | Neither holds for a weak node |
| The scenario restarts its query nodes to confine them | The leader then splits nothing for two minutes, which hid the collapse | They start on their cores |
| The scenario sets `GOMAXPROCS=1` | Scans queued in Go, unseen by the scheduler, with 20,000 hedges, and the new build did no better than the old | It sets none |
| A node that is mostly stopped bounds its scans by their number | It made 2,562 refusals in one run, where another without it had 88 and was no slower | Removed |
| Every slow node passes its reads on | A flush made a busy node slow for 30 s, and its reads made the next one slow. Two of six then did most of the work, and all rules took 1 to 2 s | Only one that is 20 ms late, or stays slow |
| Capacity is what the timers show | With its reads passed on, the node's scheduler was never full. It still had three of its six shards after a minute | A mostly stopped node that uses a third of what they show believes what it gets |
| A replica's refusal is an answer | A hedge that was refused ended the scan that the other replica had taken | It is a failure while another attempt runs |
| No rest at a door | The same 226 reads a second with the bound | Kept, since it is also how query nodes slow the writers |

## Controls

Three were removed: the longer life of a report of a long queue, the memory of queues for hedges, and the bound on a stopped node's scans. So were two rules on who may give up a load, for one on what is left of it.
Six stay: the second for which a read waits on one snapshot, the 5% of refusals that make a replica full, the 90% of cores and the half of the timers that show a node to want more, the 10 minutes in which its capacity doubles, and the two thirds of it that should be idle.
Passing reads on added the two sizes of what is held and a time for its hedge, and capacity the factor of three. That is still the wrong way round.

The bound on scans does not make the doors needless. It only moves the wait to the caller, and nothing else refuses a client. Nor do the doors make it needless: without it the simulation's hot rules take 15 s, since no third replica comes.

## What is left

- The slow node's own clients still wait for up to 2 s in its first 20 s, while it flushes and has its shards.
- Cheap reads collapse under clients that retry, as above.
- A read that was let in waits for a full shard for as long as its client does.
- Progress does not know how far a cache is warmed, and counts that as half.
