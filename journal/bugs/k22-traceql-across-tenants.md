# K22: across tenants, TraceQL sees each tenant's part of a trace alone

Status: open

**Found by** reading the manual, which admitted it.

**How it shows.** One trace has spans in two tenants, which are read as `a|b`. A search lists it once for each, and neither `{} > {}` nor the dependency graph sees the call between them.

**Cause.** A trace's key is a hash of its tenant and id, so the parts lie in different shards, and each shard evaluates the query by itself.

**Fix.** None was built. The parts could meet only at the node that was asked, which would have to fetch every trace that any tenant's sieve passes. For the dependency graph that is every span of the time.
One key for all tenants would need a new format, and every stored block rewritten.

**Test.** `TestBugTraceQLSeesATraceOfTwoTenantsWhole` in internal/traces.
