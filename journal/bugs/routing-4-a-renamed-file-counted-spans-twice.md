# routing-4: renaming the file of span metrics, or one of its groups, counted spans twice

Status: fixed

**Found by** a model that tested [rules in TraceQL](../span-rules.md). After a rename, 100 spans counted as 115.

**Cause.** A group's times follow from its name and its file's. The first interval after the rename overlapped the last before it, and for 15 minutes each second count was compared with a first count of other spans.

**Fix.** Both groups have `align_evaluation_time_on_interval`. The price is that all tenants that load the file evaluate it at the same moments.

**Test.** `TestTheShippedSpanMetricsCountEachSpanOnceAcrossEdits`, which failed before.
