# team-7: a graph of a year with daily steps gets 422

Status: fixed

**Found by** a model that tried Pail as a platform team would.

**How it showed.** `quantile(0.95, x)` over 200 series and 395 daily steps passed the memory limit of a node of 1 GiB. The series had a sample a minute, and the answer needs 79,000 of them.

**Cause.** Whatever Prometheus's engine evaluates got every sample between the first step and the last, which is 114 million. Only the operators that Pail evaluates itself were spared that.

**Fix.** Each selector says which windows its steps read, and the pieces send only the points in those. That serves every operator, and subqueries too. To teach Pail's own evaluator `quantile` would have mended only this example.

**Test.** `TestAGraphWithLongStepsFetchesOnlyTheSamplesThatItReads`, and `TestStepsThatLeaveGapsHaveTheEnginesAnswer` against the engine.

**Cost.** The pieces still decode every sample of the range. On a real node of 1 GiB that graph takes 1.8 to 2.5 s, where `avg` takes 0.4.
