# K21: lines of one time can come back in another order than they were sent

Status: limit

**Found by** reading the manual, which admitted it.

**How it showed.** A stack trace that lay in several writes came back out of order, so a limit cut it elsewhere.

**Cause.** Such lines are ordered by the arrival of their writes, and of a line's copies the first must count.

**Fix.** [logs-2](logs-2-a-stack-trace-out-of-order.md) and [logs-1](logs-1-order-under-two-scopes.md) mended the cases of plain use. Two more are mended here:

- A merge copied a full row group with a retry before it met the first copy, so the lines kept the retry's arrival. It now reads that row group's ranks, and [begins again](operator-2-copies-that-lie-apart.md) if it has written the worse copy. That also keeps the copy that has `flags_2`.
- A search that met more lines sent again than its table holds took any copy of the others. It now visits them twice, first only to rank the copies. A search that is made again keeps the same lines in its table.

**Test.** `TestLinesOfOneTimeKeepTheirOrderInAStoreOfAnySizes`, `TestAMergeThatCopiesARowGroupKeepsTheBestCopy` and `TestLinesKeepTheirOrderThoughAScanCannotRememberAllThatWereSentAgain` in internal/logs.

**Cost.** A merge of a busy stream that holds a retry can run twice, and holds 16 more bytes for each copied group. Such a search reads the lines beyond its table three times, where it read them twice.

**Why no fix is possible** for the rest. No line is lost or doubled in either case.

Two pushes of one stream and time go to ingesters whose clocks differ. These two histories leave the same objects in the bucket:

1. A shipper sends `first` to ingester A, and 200 ms later `second` to B, whose clock is 400 ms behind.
2. The clocks agree. It sends `second` to B, and 200 ms later `first` to A.

The lanes of A and B share no order within an epoch, and the bucket dates objects in whole seconds. To give them one, all writers of a stream would have to commit through one place, and the design has none.
`TestBugLinesOfOneTimeKeepTheirOrderThoughIngestersClocksDiffer` in internal/logs shows it.

A write with a key but no times is stamped scope by scope. P120 wants the order in which its lines were sent, but 872a33df has stored such writes by scope, and a retry must give each line the same time (P123).
