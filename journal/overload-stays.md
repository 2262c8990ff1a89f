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
| No hedge into a queue | 21 s; 21 s | No gain was seen. A full replica refuses a hedge anyway |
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

**The target is not met,** for two reasons.

- A sixth of the clients call the slow node itself. To parse, fan out and join their queries takes most of its 0.1 cores, whatever shards it has. It would have to hand whole reads to another node, which was not built.
- In the run that gave up, all five other nodes were at their ration from 90 s on, and the leader moved shards among them, which took up to 56 s to load. Nothing is moved to a full node now.
  But when every node is full, clients that retry still turn a small excess into a collapse, as [before](the-door.md#four-times-the-load-on-twenty-nodes-that-share-a-core).

## What failed, and wrong guesses

| Tried | What happened | Now |
|---|---|---|
| The bound first, as the cure | It moved the queue to the callers, and the slow node stayed full | Placement is the cure, and the bound its signal |
| A refused read starts again after a second | A wide read on one node would be refused because of its own scans, for ever | One that has had any reply insists after that second. So the bound is soft for reads that did not know that the shard was full |
| A shard counts as full for a second | Doors rest for longer, so each panel found it forgotten, and paid at the other shards first | It counts until it has also taken a scan |
| Long scans fill a node at a strain of 1, 3 or 6 | Each refusal wasted 20 ms. At 1 and 3 quick reads took up to 200 ms, and up to a sixth fewer long ones were answered | At 12, which is a backstop. Long scans still share the cores, and are not served in order |
| Capacity is learned only while all cores are handed out | A throttled node spends much of its CPU outside the scheduler, and took 30 s to learn | Timers that are mostly late count too |
| Those timers may also raise it | They showed 0.3 cores for 0.1, and shards came back | They only lower it |
| A slow node does not flush | Under a quota each flush makes its node slow, so the duty would go back and forth | Only a weak one does not |
| The usual guards on moves | The weak node's heartbeats were late and its replicas behind, and either stopped all moves | Neither holds for a weak node |
| The scenario restarts its query nodes to confine them | The leader then splits nothing for two minutes, which hid the collapse | They start on their cores |
| The scenario sets `GOMAXPROCS=1` | Scans queued in Go, unseen by the scheduler, with 20,000 hedges, and the new build did no better than the old | It sets none. A node that is mostly stopped also bounds its scans by their number, which was not measured |
| No rest at a door | The same 226 reads a second with the bound | Kept, since it is also how query nodes slow the writers |

## Controls

One was removed: the longer life of a report of a long queue. Six were added: the second for which a read waits on one snapshot, the 5% of refusals that make a replica full, the 90% of cores and the half of the timers
that show a node to want more, the 10 minutes in which its capacity doubles, and the two thirds of it that should be idle. That is the wrong way round.
The doors' limits on reads might now go, but every test of them would have to be rewritten around the replicas' bound.
