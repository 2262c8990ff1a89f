# metrics-8: a graph counts a dead process beside its successor

Status: fixed

**Found by** a model that tested metrics.

**How it showed.** `sum(memory)` was 200 for 100 for five minutes after a restart, if two other processes overlapped later in the graph.

**Cause.** A series got one end at most, after its last point.

**Fix.** Each stretch of a sender gets its own end, which does not depend on its labels.

**Test.** `TestProcessesThatShareTheirLabelsCountJustWhileTheyRun`.

**Cost.** Such series are read twice. [Five rules for several senders](../sender-rules.md) has the figures.
