# across-2: across tenants, a span that two of them have is its own sibling

Status: fixed

**Found by** a model that tested the fixes of logs, traces and the page.

**How it showed.** A collector sent one trace to two tenants. Read together, it matched `count() > 1` for a span that it had once.

**Cause.** The fix of [K22](k22-traceql-across-tenants.md) joined the tenants' parts without comparing them.

**Fix.** Spans that are equal in their ids, times, names and all that the query reads count as often as in the tenant that has most.

**Test.** `TestASpanThatTwoTenantsHaveIsOneSpanOfItsTrace` in internal/traces.

**Cost.** A hash for each span. A trace by its id, and a metric that goes span by span, still have each tenant's copy, as in 872a33df.
