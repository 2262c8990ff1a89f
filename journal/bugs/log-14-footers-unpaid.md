# LOG-14: a trace query read 64 footers at once, and paid for none

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A list of services held 207 MiB of footers, uncharged, with the shares of a node of 128 MiB.

**Cause.** Scans opened blocks outside `inFlight` and `Borrow`.

**Fix.** `columns.OpenWithin` asks for room once it knows a footer's length. A scan of spans waits in `inFlight`, and borrows three times that length while it reads and decodes.

**Test.** `TestATraceQueryPaysForTheFootersThatItOpens`.

**Cost.** Large footers that are not cached are read fewer at a time.

**Tried against the fix.** Scans of logs opened their footers unpaid too: 64 MiB at once in `TestALogQueryPaysForTheFootersThatItOpens`, which was seen to fail. They now borrow that memory in the same way.

So did scans of metrics: 64 MiB at once in `TestAMetricsQueryPaysForTheFootersThatItOpens`, which was seen to fail. They borrow it too.
