# operator-7, restore-5, tools-9: a lift shows a buffered write from before it

Status: partly fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A covered sample was acknowledged in buffered mode while the bucket stalled for 3 s. It showed after the lift.

**Cause.** A lift knew only of the segments that it could list.

**Fix.** A lift covers all that is stored within 7 s of its start, which is the longest flush interval and one checkpoint. At first a slow search skipped the second look (restore-5). To wait out the 15 s of a write's deadline failed: one request then took 27 s, and clients gave up first.
A buffered write has no deadline, so a lift now first asks every ingester in the roster whether it holds an earlier one of the tenant. While one does, or does not answer, the lift gets 503.

**Test.** `TestALiftShowsNoBufferedWriteFromBeforeIt`. `TestALiftShowsNoBufferedWriteThatALongStallHeldUp` was marked, and `TestBugALiftShowsNoBufferedWriteOfAnIngesterThatIsTakenForDead` is.

**Cost.** A lift takes 7 s longer, and one call to each ingester. A node of 872a33df says that it holds none.

**Attempt.** The question does not reach an ingester that has been paused until it left the roster (tools-9). The marked test shows that with the fix in place.
To wait for such a node would hold up every lift after a crash, which looks the same. If it dropped its writes on waking, it would lose rows that no deletion covers, since a lifted one leaves no selector.
