# TES-2: scenarios of recovery had been dropped from the tests

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** `queriers` at 12 and 48 nodes, `overload` at 48, and `third` and `overload` at 260 and 1,000 were no longer played. A scenario's time limit had gone from 25 minutes to 2 hours.

**Fix.** All are back, with the 25 minutes. `queriers` is in `make test-large`. The others take from 3 minutes up, and `make scenarios` plays them.

Each was played once, with seed 1, on a build that had the fixes of COL-1 to COL-4 and not yet that of COL-5.

| Scenario | Result |
|---|---|
| `queriers`, 12 and 48 nodes | passed |
| `overload`, 48 | passed: writes at 122% of capacity, reads at 107% |
| `third`, 260 and 1,000 | passed: the p99 was under 1 s again 10 s after the deaths. At 1,000 nodes some reads went on timing out for 80 s |
| `overload`, 260 | stopped after 16 minutes, unfinished |
| `overload`, 1,000; `third` with silent deaths, 260 and 1,000 | not played |

`overload` at 260 and 1,000 nodes may well need more than 25 minutes.

## `queriers` took 30 to 40 s to recover

It had taken 20 until e03b18d, the fix of COL-5. A trace of each node's cores, second by second, showed two causes.

- While a cache is cold its scans are long, so they fill the places, and new ones are held back before they begin. That ends when one of their kind has been short.
  But none could be, since none was begun, and those with places had an eighth of the cores and did not end. The node went on refusing after its cache was warm.
  Now one held scan is begun every 200 ms, as a trial.
- The warming shared its class equally with every flush of the new node, and had 3.5 s of its first 12 s of CPU. By then that alone failed the scenario, with COL-5's fix switched off.
  Now it goes before flushes if no other replica serves. A second replica's warming no longer holds back the reads that are barely long.

**Tests.** `TestScansThatHaveBecomeShortAreNoLongerHeldBack` and `TestTheWarmingOfACacheGoesBeforeFlushes` in internal/sched, each seen to fail without its fix.
`TestLargeReplacingEveryQueryNodeMeetsItsTarget` has lost its mark. Seeds 1 to 6 passed at 12 nodes with the first form of these fixes. At 48 nodes five of them pass with the last,
and seed 4 has a p99 of 1,165 ms where 1,000 are allowed: the new nodes need all their cores for about as long as the target gives them. COL-5's test still passes.

That miss is gone. At 8f1b285, seeds 2 to 6 were played again at 48 nodes, and all passed: the p99 of the window that decides was 303 ms with seed 4, and at most 355. Which later change did that was not sought.
The new nodes are still 93 to 97% busy in that window, so another seed may miss. The 15 s are a target of the benchmark, and no promise; the promise is that service returns and no answer is wrong, which held in the miss too.

**Cost.** In an overload of long reads, the trials take up to a tenth of a core. A new node's flushes wait while its warming computes.

**Tries that failed.** Warming before all of its class. A node's second shard then could not load its tail until the first was warm, and half of the seeds missed at 48 nodes.

## `zone` with silent deaths passed by luck

At 48 nodes it passed at 594 ms of 600 with seed 1, and missed with seeds 2 and 3. No fix had slowed it. In a trace of those three seeds, every job over the limit had been
sent to a dead host by the scenario's own balancer, which takes 600 ms to notice one. The second attempt then took the usual 200 to 300 ms.
So a job that meets a dead host in the first quarter of a second must miss, whatever Pail does, and the p99 of a window allows two or three. How many do is drawn anew by any change of timing.

So the scenario got a second rule. Without the time for which the balancer held it at a dead host, every job that met one must be within 600 ms. The worst of seed 3 was then 336 ms.

For a while that rule stood alone, but it is not as strict. With 100 ms added to each put for 2 s after the deaths, seed 1 has a p99 of 673 ms, and passes the second rule at 509.
So both rules hold now. Seeds 1 to 3 meet the first at 542, 570 and 594 ms. A change of timing can still tip it, and the line about the balancer's time then shows whether Pail became slower: it is 325 to 339 ms.
One did tip it: see [TES-15](tes-15-two-scenarios-miss-their-targets.md).
