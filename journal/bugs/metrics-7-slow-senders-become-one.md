# metrics-7: an instant query shows one of two slow senders

Status: fixed

**Found by** a model that tested metrics.

**How it showed.** Two processes exported every five minutes. A graph of their sum was 11, and instant queries gave 4 or 7.

**Cause.** The lookback held one point of each, which looks like a restart.

**Fix.** A series with several senders is read with 30 minutes on each side.

**Test.** `TestProcessesThatShareTheirLabelsCountJustWhileTheyRun`.

**Cost.** Such series are read twice. [Five rules for several senders](../sender-rules.md) has the figures.
