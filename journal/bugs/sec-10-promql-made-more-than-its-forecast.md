# SEC-10, MET-3: PromQL made far more than its forecast

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** `info`, `group_left` and sums of histograms held over 380 MiB where they were charged under 12. `info` and the sums ended a node of 512 MiB.

**Cause.** The forecast took the largest input for the result. What is joined can be the sum of its inputs, or their product.

**Fix.** In `query/joins.go` and `query/forecast.go`:

- A sum of histograms counts as all of its inputs, or as their distinct buckets if that is less. The histograms of one step are bounded together too, so `sum by` costs no more than its input.
- A function over time reports the size of each histogram that it returns, and a rise is paid at once.
- `info` counts the labels of all the info metrics of one target, and each combination of their series.
- In a `group_left` or `group_right` over several steps, both sides pass through a function that counts the pairs of series that meet. They are paid for before the engine makes them,
  with the labels that it remembers for each pair. Those alone held 388 MiB with no label copied.
- `count_values` and `histogram_quantiles` count the labels that they copy to each new series.

**Tests.** The three `Test...StaysWithinAQuerysMemory` of `forecast_test.go`, and three of the five cases of `TestWhatIsMadeByJoiningStaysWithinAQuerysMemory`, fail without the fix. On a real node, `TestInfoStaysWithinTheMemory`
and `TestSumsOfHistogramsStayWithinTheMemory` now peak at 87 and 57 MiB. `TestOrdinaryJoinsAndSumsAreChargedForWhatTheyMake` checks that the usual joins are still answered.

**Cost.** A range query with `group_left` or `group_right` makes one more pass over each side, which was not timed. So does one with `info` over its input. With three info metrics, it is charged
for seven combinations, so some that would have fitted are refused.

**Tried against the fix.** Twenty dashboard queries over 2,000 pods (joins, `info`, classic and native quantiles) were charged within 3% or 1 MiB of what they were before, but for `info`.
One target that restarted 30 times raised its charge from 4 to 72 MiB, since every series was taken to have that target. Each target is now charged for its own series:
`TestOneTargetThatKeepsRestartingDoesNotMakeInfoCostly`.

**What was not used.** The product of the two sides is a bound, but it refuses `m * on (pod) group_left (node) kube_pod_info` for a thousand pods.
