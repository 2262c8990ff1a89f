# K21: lines of one time can come back in another order than they were sent

Status: partly fixed

**Found by** reading the manual, which admitted it.

**How it showed.** A stack trace that lay in several writes came back out of order, so a limit cut it elsewhere.

**Cause.** Such lines are ordered by the arrival of their writes, and of a line's copies the first must count.

**Fix.** [logs-2](logs-2-a-stack-trace-out-of-order.md) and [logs-1](logs-1-order-under-two-scopes.md) mended the cases of plain use, and give the tests and the cost.

**What is left.** No line is lost or doubled in any of these.

- Two pushes go to ingesters whose clocks differ by more than the time between them. Ingesters share no order, so that looks just like the same pushes sent the other way round to ingesters whose clocks agree.
- A merge copies a full row group with a retry before it meets the first copy, and the lines keep the retry's arrival. [Beginning again](operator-2-copies-that-lie-apart.md) would mend it, but then most merges of a busy stream that hold any retry would run twice, and those that had finished a block would write its rows again.
- A search meets more lines that were sent again than its table holds, and takes any copy of the others. To choose needs memory for each.
- A write with a key but no times is stamped scope by scope, as it must be to agree with its copy from an earlier release.

`TestBugLinesOfOneTimeKeepTheirOrderThoughIngestersClocksDiffer` in internal/logs shows the first.
