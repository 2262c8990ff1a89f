# samples-6: a ratio is refused for memory if one series was written with otel_scope_name

Status: fixed

**Found by** a model that tested the fixes to metrics. No release had it.

**How it showed.** `max(used / most)` over 3,000 pods got 422 on a node of 512 MiB.

**Cause.** The fix of senders-2 took an ordinary label for one that Pail had given, and left the query to the engine.

**Fix.** Pieces say whether they gave such a label. The engine selects again only if two series differ in nothing but the scope.

**Test.** `TestARatioIsEvaluatedOnceThoughASeriesWasWrittenWithAScope`.

**Cost.** A real collision still takes the costly path.
