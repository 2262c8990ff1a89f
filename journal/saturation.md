# Saturation, partitions and the wait: the write path at the fleet's load

[The whole fleet](uneven-fleet.md) and [three minutes of `--uneven`](crew.md#three-minutes-by-turns) left three faults untraced. Each is traced here, on one machine or in the simulation.
Real processes ran on twelve cores of a machine whose other twenty were overloaded, and each figure is one run unless it says otherwise.

## A backlog was refused over and over

`--uneven --scale 0.07 --ingesters 48 --queriers 18` takes 1,680 writes a second, and its fit ingesters need about 2.5 of their three cores. We moved them to two cores for 25 s, and then gave the third back.

In proportion that leaves 1,270 writes a second. The machine's speed varied, so compare within a pair of rows.

| Build | Writes a second on two cores | Refusals a second, in the last 10 s of that | Operations given up |
|---|---|---|---|
| 8170ebf0 | 705 | 4,860 | 14,407 |
| Writes wait 12 s for their refusal | 1,230 | 210 | 4 |
| The same, at a time when three cores hardly bore the load. It has no pair | 960 | 500 | 6,060 |
| 8170ebf0 | 640 | 4,800 | 18,714 |
| Writes wait 12 s for their refusal | 840 | 780 | 6,618 |
| 8170ebf0, as the machine grew calmer | 950 | 4,490 | 3,432 |
| **Writes are accepted or refused at 3 s, as now** | 790 | 2,980 | 6,853 |

Most of what was given up was never sent, since the generator had its 16,800 operations under way. Every run was well again 20 to 35 s after the third core's return.
So a shortage still costs more than its share, and **the one pair with today's rule does not show that it gains.** All new rows but the first also have copies on starved flushers, whose cost was not measured apart.

Decoding was 18% of the old build's CPU. A refused write comes back, so a backlog of 16,000 was refused every 3 to 4 s. At about 0.24 ms each, where a write takes 1.4, that is 1.2 cores.
That cost follows the backlog, and not the load. With its third core back, the old build at first acknowledged fewer writes than were arriving, and it recovered only because clients gave up.
That would explain the runs on a slower machine, which we could not repeat.

Three changes were measured together:

- **A starved node keeps a backlog of writes,** since one that waits costs no CPU. At first it let each wait 12 s for its refusal, which broke the promise of 3 s, and was taken back.
  Now it decides at 3 s. It accepts as many as it should get to in another 6, begins those first and within 12 s, and refuses the rest. For 30 s after a client has left while it waited, it accepts none: they would be begun just too late. That too has [since been removed](bugs/k52-a-write-waits-at-the-door.md).
- **A sender that is declined tries only the crew and two spares,** and then waits. It had gone on through the whole zone. Each further flusher opened two lanes, connected to every query node, and made commits of its own.
  It still passes any number that are silent, and ever more while one cannot commit. In virtual time, 40 ingesters behind one link that is a fifth too narrow had 40 flushers, and now have 3.
- **A starved sender waits 1.5 s for a flusher that still answers.** Its median of 256 commits lags just when all become slow.

A crew also grew when its uploads were slow, though its members shared hosts. Each new member then made the links seem slower still. It now has one member for each host at most, unless its bytes call for more.

### What failed

- Having a starved sender wait 1.5 s for any flusher. With a flusher or the leader paused every 10 s, `--uneven` had a p99 of 1,731 ms. It now has 500.
- Counting the flushers that already have a write against the bound. A write then never got past ten that had lost the bucket.
- Sizing the crew by the bytes admitted. While a backlog had new writes refused, the crew shrank to one, and links that were too narrow carried 340 writes of 500 in place of 455. Spilling had hidden that. The bytes committed count too now: 464.
- The bound alone, on narrow links. A backlog now waits for the crew to grow, and each new member sent its part as four segments at once. Writes were refused in 13 of 210 runs in virtual time. With no more onto a full link, it is none of 200.
- No second flusher while any write waits for its first. It changed nothing that showed, and was left out.

In the first two seconds on links that have not been measured, writes are still late with three flushers at once, and up to nine more open lanes.

## A zone that was cut off flushed alone

A node that has lost the leader reads the roster in the bucket. The leader had dropped the whole zone from that, so each of its ingesters found no neighbour and flushed alone: 68 of the 78 flushers that the fleet had.
Hearing from nobody, each then found its sample of the members dead, and refused its clients as cut off.

A node now takes its crew from the last roster that listed it while the leader answered, and takes writes while any of that crew lives. In the simulation, with three zones of 14 ingesters and a cut of 20 s:

| | Before | Now |
|---|---|---|
| Flushers during the cut | 15 to 16 | 3 |
| Writes refused | some | none |
| The slowest write, ms | 1,030 to 1,690 | 300 to 330 |

The zone's query nodes still know no neighbour, and send their clients to the other side.

## Lost and slow machines

When the machine of a zone's flusher falls silent, the slowest write to the others takes 535 ms in the simulation. So the fleet's 7 s were probably saturation, as above: three machines that were 70% busy got the load of four.
A p99 of 400 ms with a machine lost every 10 s is unlikely even so. A balancer that needs 0.6 s to leave one machine in twelve holds up 0.7% of all writes, and a flusher's loss about as many.

Members of a crew were already on different hosts. But a hypervisor can take its time in spells too short to make a timer late, so a machine that lost 40% may have kept its duties.
The kernel's account of stolen time now counts as lateness, and a sixth of the time reaches the bar. Only made-up accounts have tested that.

## Where the wait goes

These are from a Monte Carlo model of the stand-in, with no limit on CPU. At scale 1 it has 90 commits a second, of 2.8 MB each.

| Scale | A segment's second attempt | Copies of a record | p50 | p99 | Dollars a month |
|---|---|---|---|---|---|
| 1 | after 260 ms | 2 | 185 | 408 | 6,767 |
| 1 | after 95 ms | 2 | 185 | 313 | 7,338 |
| 1 | **at once** | **2** | 169 | 268 | 7,922 |
| 1 | at once | 2 to 4, by how slow the segment was | 169 | 257 | 8,100 |
| 1 | at once | 1 to 4, for the same bill | 171 | 267 | 7,917 |
| 0.1 | at once | 2 | 165 | 273 | 2,352 |
| 0.1 | **at once** | **2 to 4** | 164 | 264 | 2,417 |

The fleet's bill was $6,716, which is the first row's. So its segments probably had no copies. They were left out on any link under 100 MB/s, and a path on which each connection is slow looks like one until two puts share it.
Now they are left out only where puts, as they are, get under 25 MB/s of the link. Copies that do fill a link bring it under that.

A starved flusher sent no copies either, though they are a small part of what its rows have cost. It now does, unless the segment is small. At scale 0.07 as above, the acknowledgement's median fell from 285 to 206 ms.

Only a crew of one adds copies to a late record. The bill has no room for them at scale 1.

A lone flusher also flushes sooner as its segments grow, which takes about 6% more puts at scale 0.1. These are runs of 50 s at that scale, on a new store, by turns. Only the first pair had calm cores, and it lacks the sooner flushes.

| p99 of the acknowledgement; of write then read; dollars | 8170ebf0 | Now |
|---|---|---|
| Seed 3 | 279; 275; 2,108 | 259; 271; 2,225 |
| Seed 4 | 439; 441; 2,048 | 292; 311; 2,349 |
| Seed 5 | 287; 292; 2,115 | 287; 314; 2,349 |

So the target of 260 ms is missed, and the sooner flushes have shown no gain by themselves. Nor have later receipts for hand-overs, whose one run, beside seed 3's, gave 295 and 408 ms with every process a seventh slower.

Two runs of `--uneven` for 180 s gave 760 and 329 ms, with nothing given up. The first had 10 s at 1,574 ms, as the machine turned a quarter slower, and was of the build that waited 1.5 s for any flusher.

The next run at scale 1 made 4.2 puts for each flush, and acknowledged in 393 to 478 ms at p99 once it had started. It cost $8,745. Some crews had probably kept a fourth member from their first seconds, which a crew now gives up sooner.

### Not taken

- **Aiming at a later flush when writes arrive just too late.** One that misses its beat waits a whole interval. In virtual time, with a third of the hand-overs 20 ms slow, learning to aim further ahead took over 60 ms off the p97 and nothing off the p99. A flusher whose timer is late would mislead it.
- **Gathering a sender's writes until just before the beat.** It would halve the hand-overs at scale 1, but 2.8 MB would have to reach the flusher in 15 ms. It was not built.

## A thousand nodes

In the simulation, without costs of CPU, 769 ingesters and 231 query nodes in three zones were ready in 2.8 s. Then 301 fell silent, the leader among them. A standby led within 5 s, the roster was right within 15,
and the p99 of a light load stayed under 260 ms. These are calls a second, with 30 commits a second at both sizes, before any change to delivery.

| | 250 nodes | 1,000 |
|---|---|---|
| Heartbeats | 260 | 1,700 |
| Pings: steady; in the 5 s after the loss | 17; 730 | 70; 3,100 |
| Proofs | 60 | 240 |
| Announcing, fetching and settling | 5,400 | 21,300 |
| Connections for fetches, in all | 1,200 | 17,300 |

Only the connections grow with the square. A roster has 57 KB at 1,000 nodes and goes to each of them, at most about once a second. Decoding rosters took 3% of the CPU, so they were left as they are.

## Other checks

- Forty nodes on three cores passed with seed 558954922, but for 3 minutes, where [the run that failed](bugs/ove-1-forty-nodes-on-three-cores.md) had 12. So that failure stays unexplained.
- `--scenario overload` at scale 0.015 kept 95% of the writes and 186% of the reads, and recovered at once. Both runs were of a build whose writes waited 12 s.

Three later runs of the same squeeze gave up 12,691 operations on the old build, and 6,286 and none on the new.
