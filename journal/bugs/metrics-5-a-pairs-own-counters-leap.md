# metrics-5, rules-11, senders-4: the rate of a pair's own counters leaps

Status: fixed

**Found by** models that tested metrics, rules and senders.

**How it showed.** Two counters rose by 10 a second, and the rate was 13,662. Counters that stood still paged. A native histogram leapt at every failover.

**Cause.** A counter was shifted only if the new server had an earlier sample inside the range, and a histogram never was.

**Fix.** Whichever server has samples on both sides of the failover is its witness, inside the range or not. Unless that passed through the other's value, the step counts what the witness counted. Floats and histograms share this code.
[K14](k14-a-pair-at-a-failover.md) has the cases that cannot be decided.

**Test.** `TestUnrelatedCountersOfAPairGainNothingAtAFailover` and `TestEachBurstOfACounterThatAPairSharesCountsOnce`.

**Cost.** Such series are read twice. [Five rules for several senders](../sender-rules.md) has the figures.
