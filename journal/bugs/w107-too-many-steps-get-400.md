# W107: a PromQL query of over 11,000 steps gets 400, and not 422

Status: limit

**Found by** a model that read the manual against the promises.

**How it shows.** The error names the limit, but its status is 400. LogQL gives 422 for the same.

**Cause.** Prometheus answers 400 there.

**Why no fix is possible.** P45 wants 422 for a query that passes a limit, and P332 wants Prometheus's errors on its routes. The manual of metrics has always said 400, so programs may rely on that, and it stays.

**Test.** internal/api/prom: `TestBugAQueryOfTooManyStepsGets422`.
