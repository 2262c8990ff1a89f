# operator-7, restore-5, tools-9: a lift shows a buffered write from before it

Status: partly fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A covered sample was acknowledged in buffered mode while the bucket stalled for 3 s. It showed after the lift.

**Cause.** A lift knew only of the segments that it could list.

**Fix.** A lift covers all that is stored within 7 s of its start, which is the longest flush interval and one checkpoint. At first a slow search skipped the second look (restore-5). To wait out the 15 s of a write's deadline failed: one request then took 27 s, and clients gave up first.

**Test.** `TestALiftShowsNoBufferedWriteFromBeforeIt`. `TestBugALiftShowsNoBufferedWriteThatALongStallHeldUp` is marked.

**Cost.** A lift takes 7 s longer.

**What is left.** A buffered write has no deadline, so a longer stall or a paused ingester (tools-9) still brings it back. A writer that dropped its late writes would lose other tenants' rows, since a lifted deletion leaves no trace of what it covered.
