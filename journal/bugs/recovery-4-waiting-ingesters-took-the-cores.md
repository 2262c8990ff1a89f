# recovery-4: in an outage of the bucket, ingesters that waited for each other took all the cores

Status: fixed

**Found by** the test of recovery under load, in its first run with 208 processes.

**How it showed.** After 30 s without the bucket, reads were still refused three minutes later. When a third of the nodes came back, the stand-in was slow for a moment, and service took 86 s to return.
During the outage the 200 ingesters took 5 of the 6 cores, where they take 1.7 while they write.

**Cause.** A sender tries up to 18 ingesters of its zone that are unable to commit, in case only they have lost the bucket. It kept a call open to each until that had room, and sent it rows again every 3 s.
The failure detector took each silent call for a doubt, and pinged. So every ingester made about 37 calls a second. With the cores full, hand-overs came late, and each ingester concluded that it must flush alone.
The bucket's return then met 400 lanes and thousands of tiny commits, which kept the cores full.

**Fix.** The wait for room is not shown to the detector, as a heartbeat is not. An ingester that is unable to commit is passed over until it says that it has room, or for the 15 s that a write may wait.

**Test.** lab/sim: `TestIngestersLeaveEachOtherInPeaceDuringAnOutage` counts 8 calls a second from each ingester, and 87 without the fix.

**Cost.** A busy flusher that dies in silence is found dead only when it is next given rows, up to 3 s later. If an unable one's word is lost, it gets no rows for up to 15 s.
