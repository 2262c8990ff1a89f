# drills-7: PailTailMemoryShort stayed quiet while a node dropped its cached rows every minute

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A node of 256 MiB got half a million series once a minute, and dropped its cached rows 58 times in 18 minutes. A Prometheus that scraped it every 15 s never fired the alert.

**Cause.** `pail_tail_fullness` was the value of the moment, and dropping the rows lowered it at once.

**Fix.** For a minute after a drop, the gauge is at least what it was just before.

**Test.** `TestAScrapeWithinAMinuteSeesTheFullnessAtWhichRowsWereDropped`, in internal/shard. The run with Prometheus was not repeated.

**Cost.** None.
