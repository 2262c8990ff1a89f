# WRI-12: nine writes that made a flush panic stopped their shard's compaction

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** With a planted bug, eight such writes became holes, and nine kept the watermark at 0 for good.

**Cause.** A flush gave up after eight, and each attempt began with the same chunks.

**Fix.** The limit is gone. Every chunk that panics by itself becomes a hole.

**Tests.** internal/node: TestWritesThatMakeAFlushPanicDoNotStopCompaction, now also with 300 writes. The second half of TestAChunkThatMakesAFlushPanicBecomesAHole demanded that a flush gives up when all 40 chunks panic.
It now demands exactly the right holes and rows when all, or all but one, do.

**Cost.** A bug that hits every chunk makes holes of them all, so their queries fail until it is mended, where they used to be answered from the tail until that was full. Each hole takes room in the checkpoint.
