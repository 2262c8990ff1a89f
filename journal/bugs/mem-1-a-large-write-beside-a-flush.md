# MEM-1: the largest writes, one after another, took a small node past its memory

Status: fixed

**Found by** whom was not recorded.

**How it showed.** One sender's pushes of 30 MB took a node of 256 MiB to 300, from the second push on.

**Cause.** A write that is alone needs no room, and nor does a flush that is alone. The flush of one push ran beside the decoding of the next.

**Fix.** Beside a flush, a write of more than an eighth of the memory must fit in the budget, or it gets 429. In two runs the peak was then 234 and 248 MiB, which is little margin.

**Tests.** `TestALargeWriteAndAFlushDoNotBothPassTheBudget` (internal/sched).

**Cost.** Three of the eight pushes got 429. A node that is full and always flushing takes no write that large until that passes.

**What the fix broke.** In the simulation's node of 512 KiB, the first buffers of any write were over an eighth of the memory, so `TestLargeAShardThatCannotFlushHoldsUpOnlyItsOwnKeys` got 429 now and then.
A write of up to 1 MiB is now never a large one (`TestASmallWriteThatIsAloneGoesOnBesideAFlushInAnyBudget`). Nodes of 8 MiB and more are as they were.
