# CHK-5: while the bucket is down, an `any` read is refused if it needs a block that no node has cached

Status: limit

**Found by** the outside check of the promises, with seed 13 at 6c54d5e.

**How it showed.** In the witness's seed 13 at 6c54d5e, 1 of 995 such reads had no answer after 20 s. P39 names three exceptions, and this is none of them.
One node shows the same: write a line, wait for its flush, restart the node, stop the store, and read. It gets 503 after 20 s.

**Cause.** The rows are in the bucket and nowhere else. Since [the hour is cached on demand](../hour-on-demand.md), that includes all but the last six minutes of the metrics that nobody has queried.

**Why no fix is possible.** Take two stores that differ only in one line of a block, and in each a node that has not read that block. While the bucket is down the nodes know nothing of the line, and a read of it needs different answers.
P39 wants an answer, and P38 and P45 forbid one without the line. Only a node that held every block could tell them apart, and a store may be larger than all its nodes' memory.
The read is refused with the block's name, and is never wrong. To refuse it sooner would be no answer either, and would fail the reads that outlast a short outage today.

**Test.** lab/sim `TestBugAnAnyReadOfAnUncachedBlockIsAnsweredInAnOutage`. Meanwhile, ask for the last minutes, or repeat a query that was made before the outage.
