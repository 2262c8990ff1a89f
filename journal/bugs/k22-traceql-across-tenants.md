# K22: across tenants, TraceQL sees each tenant's part of a trace alone

Status: fixed

**Found by** reading the manual, which admitted it.

**How it showed.** One trace has spans in two tenants, which are read as `a|b`. A search listed it once for each, and neither `{} > {}` nor the dependency graph saw the call between them.

**Cause.** A trace's key is a hash of its tenant and id, so the parts lie in different shards, and each shard evaluated the query by itself.

**Fix.** The node that was asked evaluates such a query. The shards list the traces in which it may yield a span, and then send only the fields that it reads of their parts, a batch of traces at a time.
Metrics that need no whole traces, such as `{} | rate()`, are still evaluated by the shards. While a node of the last release refuses the two new calls, a query is answered as that release would.

One key for all tenants would have needed a new format, and every stored block rewritten.

**Test.** `TestTraceQLSeesATraceOfTwoTenantsWhole` in internal/traces. Half the seeds of `TestOneWarmStoreOfAnySizesAnswersAsAListOfItsSpansWould` divide their traces between two tenants.

**Cost.** Such a query uses one core of that node, and about 170 bytes of its memory for each tenant's part of a trace that it may match.
On one node with three cores, the dependency graph of 100,000 traces in two tenants, with a million spans, took 4.1 s where it took 2.9 s, in one run. A node of 256 MiB now refuses it with 422. Searches that fill their limit took no longer.
