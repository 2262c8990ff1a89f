# operator-7, restore-5, tools-9: a lift shows a buffered write from before it

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A covered sample was acknowledged in buffered mode while the bucket stalled for 3 s. It showed after the lift.

**Cause.** A lift knew only of the segments that it could list.

**Fix.** A lift covers all that is stored within 7 s of its start, which is the longest flush interval and one checkpoint. At first a slow search skipped the second look (restore-5). To wait out the 15 s of a write's deadline failed: one request then took 27 s, and clients gave up first.
A buffered write has no deadline, so a lift now first asks every ingester in the roster whether it holds an earlier one of the tenant. While one does, or does not answer, the lift gets 503.

**Test.** `TestALiftShowsNoBufferedWriteFromBeforeIt`. `TestALiftShowsNoBufferedWriteThatALongStallHeldUp` and `TestALiftShowsNoBufferedWriteOfAnIngesterThatIsTakenForDead` were marked.

**Cost.** A lift takes 7 s longer, and one call to each ingester. A node of 872a33df says that it holds none.

**An ingester that was taken for dead** (tools-9) is not asked, and to wait for it would hold up every lift after a crash, which looks the same.
So a buffered write keeps the versions of the last lifts. Once it is older than a lift takes, it is sent on only by a node that has lately read the checkpoint, and is dropped if a deletion of its signal has been lifted since.
That also takes rows that no deletion covered, of any tenant, since a lifted one leaves no selector. P6 allows it, and `pail_ingest_dropped_for_lifts_total` counts them.
A write that had already left for another flusher when its node was paused, or whose node shuts down before it has read the checkpoint, is not held back.

**The script was replaced** when covered rows came to be rejected, since it demanded 204 for one. The one in lab/bugs demands the 400, and then has an ingester that cannot read the checkpoint hold the sample.
