# metrics-12: two series have equal labels, and remote read drops one

Status: fixed

**Found by** a model that tested metrics.

**How it showed.** A service moved from remote write, with `otel_scope_name` as an ordinary label, to OTLP. A query that named the label listed it twice.

**Cause.** Strands were joined by their stored labels, and the hidden label was added afterwards.

**Fix.** When a query shows the label, an ordinary one of its name is taken for part of the source. A query that does not name it, and gets two such series because scopes collide, selects again in that way.

**Test.** `TestASeriesGoesOnWhenItsScopeMovesFromALabelToOTLP`.

**Cost.** The two may lie in different shards. So if a job spans shards, a query that names its ordinary `otel_scope_name` fetches the samples to one node, and meets the limit of memory sooner.
