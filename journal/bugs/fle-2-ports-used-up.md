# FLE-2: a thousand nodes on one machine used up the ports that lead to a slow store

Status: fixed

**Found by** a run of 1,000 real nodes.

**How it showed.** Of 1,000 nodes that were started together on five cores, 997 logged "cannot assign requested address". Over half of the CPU went to the kernel's search for a free port, and after ten minutes under 200 had opened the store.

**Cause.** An attempt that is given up closes its connection, which then keeps its port for a minute. And net/http goes on with a dial after its request has ended, so the dials were not bounded by the attempts.

**Fix** (bucket/dial.go). A dial ends with its attempt, and a connection to the store is closed by a reset, which frees its port at once.
In the next run no node logged that error, 617 had opened the store after 100 s, and the stand-in had 8,622 descriptors in the highest of four samples, and never ran out.
They [still do not all start on five cores](tes-1-200-ingesters-on-two-cores.md).

**Tests.** `TestAnAttemptThatIsGivenUpResetsItsConnection`, which fails without the fix, and `TestADialEndsWithItsAttempt`, in internal/store/bucket.

**Cost.** A dial that is slower than its attempt's rival no longer leaves a connection for a later call. A proxy before the store may log the resets.
