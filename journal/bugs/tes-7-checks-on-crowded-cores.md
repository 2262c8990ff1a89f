# TES-7: short of CPU, a calm cluster refuses reads, and service can take over a minute to return

Status: open

**With [the door](../the-door.md) and cheaper scans, the marked test's command passed in both runs that were made.** b2bf69e had 215 `unavailable` on the same machine. The cores are still nearly full, so it depends on the machine's speed.

**Found by** the review of 6aee70d that opened the round of fixes.

Two checks of ten nodes failed at c771f6d, on four cores that other tests used too. The calm one (seed 1036342512) had 18 `unavailable`.
In the one with wrong clocks (seed 3582778023), two nodes did not serve a minute after the last fault.

They were run again on two cores, each once:

| Build | Calm | Wrong clocks |
|---|---|---|
| 6aee70d | 516 `unavailable` | none |
| 59c83f3, with the fixes of REA-7 and of the waits for memory | 680 `unavailable` | not run |

So the first failure comes back with too few cores, and those fixes do not cure it. The refusals that were looked at are all 429, "the tenant asks for more than the nodes have CPU for",
which is how a node sheds load. No profile was taken, so it is not shown that the ordinary tenants, and not the extreme ones, were the right ones to refuse.

The second did not come back with its seed. Two other runs on saturated cores did fail in that way: the witness's seed 11, and a check of 16 minutes.
[docs/promises.md](../earlier-checks.md#after-the-fixes) has both. Seed 11 passed when it had its cores to itself. None of these lost a write or gave a wrong answer.

`TestBugLargeACalmCheckPassesOnCrowdedCores` is the first 100 s of the calm check, on two cores. It failed with 220 `unavailable` at 4d756ab.

**What the calm check lacks is speed.** It was run with the first forms of [OVE-3](ove-3-cores-that-other-processes-have.md) and [OVE-4](ove-4-short-reads-through-many-nodes.md), and the CPU of each process was sampled.

- From 30 s on the processes used 1.8 to 1.95 of the two cores. The checker and the store had up to 0.55 of that, and the query nodes' part grew with the rows, from 0.7 to 1.1.
- No read was refused in the first 90 s. After that one in twelve was, 143 of them as violations, and the median of the others was 1 to 2 s. None of them timed out, so no work went to clients that had left.
- The tenants that were refused asked about 45 reads a second each. The extreme ones asked one or two, and were not refused.
- A profile of the query nodes has scans of traces at 21%, gRPC at 14%, scans of logs at 11% and the collector at 8%. Nothing in it is a retry or a hedge that feeds on itself.

One more violation was a read that failed in the instant that it was sent, with "context deadline exceeded". That is probably another request's error on a connection of the checker's, and was not traced.

**After faults** there were states that kept themselves going: OVE-3, OVE-4 and [OVE-5](ove-5-suspicion-multiplied-surveys.md). What is left of that is [OVE-1](ove-1-forty-nodes-on-three-cores.md). The witness's seed 11 was not run again on saturated cores.

The marked test has since passed five runs of five, on a crowded machine. No change was made for it, and it depends on the speed of the cores, so it stays marked.

**No fix has been tried since.** With the fixes of [recovery-5](recovery-5-hundreds-restart-slowly.md) its command passed once more, on two cores of a busy machine, and 16,007 of 16,039 reads were answered. So the marked test does not show the bug surely.
