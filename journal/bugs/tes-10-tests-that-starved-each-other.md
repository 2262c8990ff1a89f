# TES-10: CI failed on a machine that got a third of the cores that it showed

Status: fixed

**Found by** CI.

**How it showed.** Four tests of lab/bench failed in CI, their generators over 8 s late, and so did `TestSlowClientsHoldBoundedMemoryAndLeaveOthersRoom`.
With all 32 cores of a like machine busy, its host withheld 59% of their time.

**Cause.** Eight packages ran at once, and each took all 32 cores for its own, so it ran 32 of its parallel tests at once. The tests of lab/bench need about 25 s of CPU, most of it in their first seconds, and their schedules go by the wall clock.
`-test.parallel 32` on three cores fails them in the same way.

The other test waits 8 s for a node to drop one of 20 strangers with endless headers. The node paces those with about 2,000 sleeps of 0.2 ms, one after the other.
If each ends 4 ms late, as on a starved machine, that is 8 s. This cause was found by reading, and is a fault of the node: a client with long headers was slowed twenty times more than was meant.

**Fix.** `lab/test` gives each package four cores of its own, and runs those that go by the wall clock after the others, three at a time.
`TestLargeOverloadFindsACapacityAndDoublesIt` needs a whole core, and runs alone: with 45% of the CPU withheld it failed, as did its scenario at c82c954. No test's limits, timing, workload or seed changed.
The node takes the time by which a sleep ended late off the next ones, up to 0.1 s.

**A test that raced.** On four cores, `TestPausedIngesterIsFencedAndComesBack` of e2e then waited in vain for a fence that had been put. It noted each lane's last record after the pause, and waited for a later one.
When it was starved, it noted the fence itself, which comes after 12 s: 3 of 8 copies did so at once on a busy machine. It now waits until the last record is a fence that was stored over 3 s after the pause, with the same workload and limits.
A fourth copy had a write time out. So e2e, which runs eight clusters at once, now runs alone on twelve cores.

**Test.** internal/sched: `TestStrangersKeepTheirPaceThoughEachSleepEndsLate`, which takes 20 s of its clock without the fix, for 0.41.

**Cost.** CI takes longer on a machine that does have its 32 cores.
