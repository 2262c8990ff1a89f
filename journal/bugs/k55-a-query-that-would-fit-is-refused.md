# K55: a query that would fit gets 422

Status: open

**Found by** a model that read the journal and the manual against the promises.

**How it shows.** `count_values` over 2,000 samples and 10,000 steps passes the memory limit of a node of 256 MiB.

**Cause.** PromQL is charged before it runs, as if every series had a sample at every step.

**Attempt.** Each series was charged only for the steps that its one sample reaches, and the query was answered. But Prometheus's engine reserves up to 5,000 points for each series that it makes, however few it fills.
It allocated 159 MiB, nearly all of it uncharged, so two such queries could end that node. A fix needs a change to the engine. Bare selectors and functions over time share that room, and could be charged less. That was not built.

**Test.** lab/sim: `TestBugAQueryOfSparseSeriesThatWouldFitIsAnswered`.
