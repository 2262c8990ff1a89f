# Doors that stayed shut on idle machines

## The problem

When a zone of [the whole fleet](where-the-time-goes.md) had lost a third, its ingesters held writes for 3 s and refused 5,000 a second, with a fifth of their cores idle. That went on after the others were back.

Each run here had 11 ingesters on one core, at scale 0.02, which is 480 writes a second and about 0.55 of the core. A real-time process took 55 or 60% of that core for 16 s, as a hypervisor would.

## The cause

That alone did not show it: the core stayed full, and the backlog was cleared at capacity. It took slow commits too, which `--flush-interval 900ms` stood in for.

1. A node is starved while its threads wait four times as long as they run. All of a write's time over 600 ms is then strain, so [the door](the-door.md) lowers its limit.
2. One commit frees all of a door's places at once, and those of its neighbours. They all decode at the same moment, and then all wait.
3. In those bursts threads wait four times as long as they run, however idle the core is. So the node stays starved, and the limit stays low.

This began even before any CPU was taken, and did not end. **A node is now not starved while the cores that it may use are idle a tenth of the time,** unless a quota stops it.

| With slow commits, one run each | Before | Idle cores count | and the limit grows eight times as fast |
|---|---|---|---|
| Writes a second, 2 to 11 s after the core was back | 185 | 480 | 632 |
| The core was idle then | 59% | 24% | 10% |
| Refusals 20 s after | 1,128 a second | 224 | none |
| Writes given up, of 20,160 | 5,391 | 14 | 2 |

## With quick commits

The squeezed core bears 300 to 410 writes a second, since the machine's speed varied. These are two rounds by turns, and each column adds to the one before.

| | abc48587 | Idle cores count | The limit grows faster | A starved sender pays for resends |
|---|---|---|---|---|
| Writes a second in the squeeze | 259, 327 | 285, 344 | 196, 336 | 243, 331 |
| As a share of what the core bears | 83%, 108% | 90%, 88% | 64%, 85% | 80%, 80% |
| Writes sent to a second flusher | 1,524, 1,203 | 1,002, 879 | 1,716, 723 | 573, 444 |
| Writes given up | 0, 0 | 0, 0 | 401, 0 | 0, 0 |

So here no change shows a gain in goodput. **The faster growth was not kept,** since it had the only run that gave writes up.
The budget was kept, since it halves the work that is done twice. A resend past a silent flusher had been free, and on a full machine every flusher is silent.

A later build, without the faster growth, lost 70% of the core. That left room for 240 to 300 writes a second. These are three rounds by turns:

| | Without the budget | With it |
|---|---|---|
| Writes a second in the squeeze | 150, 119, 159 | 151, 280, 138 |
| Writes sent to a second flusher | 1,158, 1,434, 2,304 | 444, 1,065, 477 |
| Writes given up | 939, 1,818, 1,100 | 964, 308, 1,473 |

**So in a deep shortage, goodput is still only about 55% of capacity.** All six ran at capacity as soon as the core was back, and refused nothing 8 to 14 s later.

Building a segment now waits for no core behind the node's own decoding. Its gain was not measured, since the kernel's queue hid it: a build of 2 ms took 50 to 130 in the squeeze.

## What is left

- A refusal costs about a tenth of a write, and a client repeats it every 3 to 4 s for 30 s. So shedding a write costs nearly as much as storing it, and a long shortage still takes more than its share. Holding writes for longer would mend that, and [breaks a promise](bugs/k52-a-write-waits-at-the-door.md).
- The kernel gives a flusher no more of a full machine than each of its neighbours.
