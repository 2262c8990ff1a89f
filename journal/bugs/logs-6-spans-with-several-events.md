# logs-6, reports-7: TraceQL's aggregates leave out spans with several events

Status: fixed

**Found by** a model that tested logs and traces, and by one that tried what users of other databases have reported.

**How it showed.** One span had an event of size 1, and another had two of size 500. `max_over_time(event.size)` gave 1, and `{ event.size / 2 > 50 }` found nothing.

**Cause.** A field of several events or links is a list, as an array is. Only comparisons looked into a list, and all else took it for no value.

**Fix.** Aggregates and metrics take every item, arithmetic goes item by item, and a bare condition holds if one item is true. `by` takes the distinct values of a span's events, so two alike are grouped as one is.
Arithmetic between two lists is refused by name, since nothing says which items belong together.

**Test.** internal/api/tempo/testdata/events.test. The naive evaluator of `TestTraceQLAgainstANaiveEvaluator` had the same mistake, and now takes every item too.

**Cost.** None.
