# core-8: one flusher with a slow way to the bucket holds up its zone

Status: fixed

**Found by** a model that tested the core.

**How it showed.** The flusher's requests took 2 s more. The spares took over at first and then stopped, and a sound ingester's writes took 5.2 s from then on.

**Cause.** Each node judges what is late by its own median, so all learnt that slow was usual. The leader compared nodes only by their timers.

**Fix.** A node's lateness in its heartbeat is also a hundredth of what its quickest gets take. So one whose gets take over 500 ms, and three times as long as its peers', becomes the last choice for every duty.
That figure falls at once, and grows by 25 ms a second. So stalls do not count, and a bucket that is slow for all relieves nobody.

**Test.** lab/sim: `TestAFlusherWithASlowWayToTheBucketIsRelievedAndASlowBucketRelievesNobody`.

**Cost.** Relief takes 20 s or more. A way that slows only puts, or adds under half a second, is not noticed.
