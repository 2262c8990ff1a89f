# connect-2: Micrometer's last delta is lost if it equals the one before

Status: limit

**Found by** a model that tested senders and connectors. 872a33df has it too.

**How it showed.** Micrometer 1.14 with delta temporality sends its last, partial step with the start and end of the step before. One failure in each gave an `increase` of 1, with no warning.
If the two values differ, both count, and answers warn of two senders though there is one.

**Cause.** An equal delta for the same interval is taken for a retry, as in [K12](k12-equal-deltas-of-two-processes.md).

**Why no fix is possible.** Pail gets a request with `failures` 1 and `requests` 50, and then one with `failures` 1 and `requests` 13, all for one interval.

1. They are Micrometer's two steps, and the `increase` of `failures` is 2.
2. A Collector or a queue has sent `failures` again, in another batch. P117 demands an `increase` of 1.

The requests can be the same, byte for byte. If only `failures` changed, they are also those of a plain retry. Cumulative temporality, which is Micrometer's default, has no such case.

**Test.** `TestBugALastStepThatRepeatsItsIntervalCounts`.
