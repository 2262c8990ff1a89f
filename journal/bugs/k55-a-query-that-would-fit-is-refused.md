# K55: a query that would fit gets 422

Status: open

**Found by** a model that read the journal and the manual against the promises.

**How it shows.** `count_values` over 2,000 samples and 10,000 steps passes the memory limit of a node of 256 MiB.

**Cause.** PromQL is charged before it runs, as if every series had a sample at every step.

**Fix.** None was tried. Prometheus's engine does not say what it allocates.

**Test.** lab/sim: `TestBugAQueryOfSparseSeriesThatWouldFitIsAnswered`.
