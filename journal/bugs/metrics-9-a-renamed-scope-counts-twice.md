# metrics-9: a restart with a renamed scope counts twice

Status: fixed

**Found by** a model that tested metrics.

**How it showed.** Four minutes after the restart, `sum(memory)` was 200 for 100.

**Cause.** Any two scopes were taken to run at the same time, and a scope was never ended.

**Fix.** A scope that has missed its turn for good is followed by the new one, in the same series. Senders of all scopes can end each other. Until the old scope's next point is due, the new one may be a second scope of the process, and both count.

**Test.** `TestProcessesThatShareTheirLabelsCountJustWhileTheyRun`.

**Cost.** Such series are read twice. [Five rules for several senders](../sender-rules.md) has the figures.
