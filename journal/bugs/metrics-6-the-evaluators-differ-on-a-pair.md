# metrics-6: the two evaluators disagree about a pair

Status: fixed

**Found by** a model that tested metrics.

**How it showed.** `rate(sum(c_total)[5m:15s])` was 10, and 3,539 across tenants.

**Cause.** The engine's selectors went by the nearest function, and the direct evaluator's by any above them.

**Fix.** Both go by any function above them that reads a counter.

**Test.** `TestUnrelatedCountersOfAPairGainNothingAtAFailover`.

**Cost.** None.
