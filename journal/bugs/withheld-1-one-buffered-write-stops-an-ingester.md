# withheld-1: one buffered write that waited for the checkpoint stopped all writes of its ingester

Status: fixed

**Found by** a model that tested the fixes of listings and lifts. The fix of [operator-7](operator-7-a-lift-shows-an-earlier-write.md) caused it, so no release has it.

**How it showed.** An ingester acknowledged a buffered write, and the bucket failed for a minute. If the node then still could not read the checkpoint, it refused every write, strict ones too.
That broke P68 while the checkpoint was lost. It also stopped an ingester that alone lacked the bucket, and whose zone had a flusher.

**Cause.** To hold the old write back, the writer sent and flushed nothing at all. It also refuses new writes while any has waited for 6 s.

**Fix.** Such writes wait in a queue of their own, and do not count as a sign that the node is behind.

**Test.** `TestABufferedWriteThatWaitsForTheCheckpointHoldsUpNoOther`, in lab/sim.

**Cost.** A write that was withheld is committed after later ones.
