# TES-5: four tests were changed along with a failure

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

Each was reviewed by someone who had not made it. One was too lax, and is strict again.

| Commit | Change | Verdict |
|---|---|---|
| 313a358 | Up to ten tenants in turn fill the stuck shard, in place of one | Right. The old test was run again, and fails at once: its one tenant gets "writes faster than its rows can be compacted", which promise 8 asks for, so it never reaches the refusal that the test is about. The new one passes over only that refusal, and makes every assertion of the old |
| 6aee70d | A shard's first flush may come from 13 to 47 s after its first row, where it was 7.5 to 37.5 s | Too lax. The window had to move, since the commit changed the documented wait from a quarter of an interval to half. But it also grew by 4 s, for no reason. It is 30 s wide again, from 15 to 45 s, and the test passes. The commit's other bound became stricter |
| e90336f | The test waits until a write of each signal has been lost, in place of 5 s | Right. The wait only sets the scene: with no lost write the checker has nothing to catch. It is bounded, and the checker must still catch the loss in each signal |
| b5f5c28 | `make test` runs one package for every four cores, and two at least | Right. No test's limit, load or seed changed, and on two cores it runs as many at once as before. It does give tests more CPU on a large machine, so it can hide one that fails when crowded: see [TES-6](tes-6-unexplained-failure.md) |

The test of the second is `TestAShardIsFlushedOnceInEachInterval`. Nothing in Pail changed.
