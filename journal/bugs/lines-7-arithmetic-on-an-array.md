# lines-7: TraceQL's arithmetic on an array takes a node past its memory

Status: fixed

**Found by** a model that tested the fixes of logs and traces.

**How it showed.** A span had an array of 100,000 numbers, and a metric grouped by 400 multiples of it. A node of 512 MiB reached 2,197 before the query got 422.

**Cause.** Since the fix of [logs-6](logs-6-spans-with-several-events.md), arithmetic makes a new list. Only the longest was paid for, though a query can hold many at once.

**Fix.** All the lists that are made of one span are paid for before they are made, and so is each that a spanset keeps.

**Test.** `TestEveryListThatAQueryMakesAndHoldsIsCharged` in internal/traces/traceql.

**Cost.** None.
