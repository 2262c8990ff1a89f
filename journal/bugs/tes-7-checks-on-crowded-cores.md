# TES-7: short of CPU, a calm cluster refuses reads, and service can take over a minute to return

Status: open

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
[docs/promises.md](../../docs/promises.md#after-the-fixes) has both. Seed 11 passed when it had its cores to itself. None of these lost a write or gave a wrong answer.

`TestBugLargeACalmCheckPassesOnCrowdedCores` is the first 100 s of the calm check, on two cores. It failed with 220 `unavailable` at 4d756ab. No fix was tried.
