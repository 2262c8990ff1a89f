# across-1: a search across tenants lists every trace, and gets 422

Status: fixed

**Found by** a model that tested the fixes of logs, traces and the page.

**How it showed.** One in 200 of 300,000 traces matched. A small node answered for each tenant alone, and refused the two together.

**Cause.** The fix of [K22](k22-traceql-across-tenants.md) asked for all candidates once 2,000 had not filled the limit.

**Fix.** It asks for twice as many each time, and pays only for those that are new.

**Test.** `TestASearchAcrossTenantsListsOnlyAboutAsManyTracesAsItNeeds` in internal/traces.

**Cost.** A search that finds little reads the newest spans again for each doubling.
