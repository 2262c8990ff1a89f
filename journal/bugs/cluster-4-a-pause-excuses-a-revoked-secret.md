# cluster-4: after a pause of just over 10 s, a revoked secret works for 7 s

Status: fixed

**Found by** a model that tried to break the fixes to the cluster.

**How it showed.** A node was paused for 10.2 s amid a read of the policy. On waking, it took 33 writes with a secret that had been revoked.

**Cause.** The fix of record-2 blamed the bucket for any error within 10.5 s, and the read's own deadline passed in the pause.

**Fix.** The node looks at the clock every 2 s while it reads. Once it has overslept, that read blames nobody.

**Test.** internal/access: `TestAReadThatTimesOutInAPauseIsNoFailureOfTheBucket`.

**Cost.** None.
