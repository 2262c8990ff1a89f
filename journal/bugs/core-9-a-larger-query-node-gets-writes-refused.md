# core-9: giving one query node more memory gets writes refused

Status: fixed

**Found by** a model that tested the core.

**How it showed.** A shard's first replica had 2 GiB and its second 256 MiB. At 2.5 MB a second, 13 to 17 writes in 100 s got 503, though two nodes of 256 MiB carry that.

**Cause.** The second replica was short of memory, but waited 25 s for the first, which saw no reason to flush early.

**Fix.** A replica that is short asks the first to flush, as a new one does.

**Test.** lab/sim: `TestAReplicaThatIsShortOfMemoryHasALargerOneFlush`.

**Cost.** The smaller node sets the pace of flushes.
