# CHK-5: while the bucket is down, an `any` read is refused if it needs a block that no node has cached

Status: open

**Found by** the outside check of the promises, with seed 13 at 6c54d5e.

**How it showed.** In the witness's seed 13 at 6c54d5e, 1 of 995 such reads had no answer after 20 s. P39 names three exceptions, and this is none of them.
One node shows the same: write a line, wait for its flush, restart the node, stop the store, and read. It gets 503 after 20 s.

**Cause.** The rows are in the bucket and nowhere else.

**Why it cannot be fixed in full.** An answer without those rows would break P38 and P45, and no node can cache all blocks. The read is refused with the block's name, and is never wrong.
It could be refused sooner once the node knows that the bucket is down. That was not tried.

**Test.** lab/sim `TestBugAnAnyReadOfAnUncachedBlockIsAnsweredInAnOutage`. Meanwhile, ask for the last minutes, or repeat a query that was made before the outage.
