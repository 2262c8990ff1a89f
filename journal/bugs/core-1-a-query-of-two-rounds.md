# core-1: compaction makes a query of two rounds fail at every try

Status: fixed

**Found by** a model that tested the core.

**How it showed.** Loki's `patterns` took 10 s for its first scan while anybody wrote anything, and got 503 after eight starts. Trace summaries, Jaeger's search across tenants and PromQL's `info` have a second round too.

**Cause.** A replica kept a query's snapshot only while one of its scans ran. A flush between the rounds overtook the second, and the query began again with both.

**Fix.** A query that is overtaken after a round has ended asks, at its next start, for its snapshot to be held three times as long as that start took. Each replica keeps the version pinned as if the scan still ran, and all rounds go to the same replica.
A held version gives way to new rows as a slow scan does.

To take a newer snapshot for the second round would have done for patterns, but a search for traces could then show half of a write.

**Test.** `TestAQueryOfTwoSlowRoundsHasItsSnapshotHeld` in internal/query, and `TestAHeldSnapshotOutlastsFlushesForAWhile` in internal/shard.

**Cost.** Such a query runs its first round twice, and its shards keep flushed rows in memory for up to two minutes. A scan has one more field, which a node of the last release ignores.
