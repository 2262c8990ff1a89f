# OVE-8: a tenant's quick reads are refused beside its flood of slow ones of the same kind

Status: partly fixed

**Found by** the review of the tests that came with [the door](../the-door.md). It is a regression from b2bf69e.

**Cause.** A door cannot tell a quick read from a slow one before it lets it in. A tenant's reads of one signal and shard share a door, unless they are graphs, so slow ones keep the places that quick ones need.
At b2bf69e the query nodes refused only scans that had become long. Other tenants and rules are not affected.

| Test in `sched` | Quick reads refused before the fix, at 1 door and at 30 | With the scheduler of b2bf69e |
|---|---|---|
| `TestBugATenantsShortReadsGoOnBesideItsFloodOfLongOnes` | 546 and 423 of 750 | 297 and none |
| `TestBugScansThatHaveBecomeShortAreNoLongerHeldBackAtManyDoors` | It passes at 1 door, and fails at 30 | It passes at both |

**Fix.** A full door lets reads by on trial. Such a read takes no place, and is stopped if it becomes long, at the door's node or at a shard. It then waits for a place, and starts again.
Both tests pass as they were written, and `TestQuickReadsPassAFloodOfLongOnesWhichWaitBeforeTheyAreRefused` in `query` has the new start. Trials replace the one request that a full door used to let by now and then.

A trial that fails wastes 20 ms of CPU, so trials are earned by reads that were quick. A flood of long reads alone earns none, but for one at its 1st, 2nd, 4th, 8th refusal and so on.

| Tried | What happened | Now |
|---|---|---|
| Any short read earns trials | With reads of 10 and of 60 ms, 506 long ones were answered for 1,180 short ones | Only one under 10 ms does |
| A short read that is strained stops all trials | At one door, 37 of 500 quick reads were refused after a flood, since a backlog's trials strain each other | Only one that had a place does |
| A tenant with an empty queue is no longer held | Trials empty the queue, and 112 of 3,000 reads took over 15 s | A failed trial counts as waiting |

**What is left.** A read is refused if its tenant has no trials left, which takes more than eight long reads for each quick one, or while the tenant's short reads are an overload themselves. `TestBugAFewQuickReadsGoOnBesideTheirTenantsFloodOfLongOnes` shows it.

**Attempt.** With a trial for every read, that test passed. But the trials of a flood then took the cores: 1 long read was answered where over 1,000 must be, and starved nodes had a queue of 52 s. Eight other tests of the door failed.
With 32 trials for each quick read, in place of 8, it passed at one door, and 15 of 75 quick reads were still refused at thirty. Neither was kept.
No rate of trials can do for every flood. A quick read and a long one look alike until they have run for 10 ms, so beyond 100 reads a second for each core, the node cannot look at them all.
