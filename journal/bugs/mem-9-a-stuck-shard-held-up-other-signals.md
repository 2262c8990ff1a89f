# MEM-9: on a tiny node, a shard of logs that could not flush got other signals' writes and reads refused

Status: fixed

**Found by** runs of `TestLargeAShardThatCannotFlushHoldsUpOnlyItsOwnKeys`.

**How it showed.** `TestLargeAShardThatCannotFlushHoldsUpOnlyItsOwnKeys` (lab/sim, large) failed in 9 runs of 11, after its node of 512 KiB had restarted.
In six a write got 429, "other work is using this node's memory". In three a read of metrics got 503, "no memory for more of the tail".

**Cause.** A build that printed the books at each refusal showed two.

- A write's first buffer is 128 KiB, twice what one task may hold on that node. So by the rule of MEM-1 every write was large, and had to fit in the budget beside the stuck flush.
  None could: the tails' account, with the estimates of the fetches under way, held 3.7 and 5.0 MB of a budget of 384 KiB.
- The tail of logs had 256,000 to 258,000 bytes of the tails' 262,144, well past its room of 229,376. Only 8,200 were chunks of excerpts.
  That left the all but empty tails of metrics and traces less than nothing.

**Fix.** A write of up to 1 MiB is never a large one (see MEM-1), and a signal may always take its own sixteenth (see OVE-2).

**Tests.** That one then passed 28 runs of 28, seven at a time, with `GOMAXPROCS` of 2, 4 and 6. `TestASmallWriteThatIsAloneGoesOnBesideAFlushInAnyBudget` (internal/sched)
and `TestASignalKeepsSomeRoomWhenAnotherHasGonePastItsRoom` (internal/shard) each fail without their fix. The tests of REA-6, REA-9, SEC-18 and MEM-1 still pass.

**Cost.** As under MEM-1 and OVE-2. The first fix changes nothing on a node of real size, where a write of more than an eighth of the memory can still get 429 while a flush runs and the tails are full.
