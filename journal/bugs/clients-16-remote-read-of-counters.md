# clients-16: through remote read, a pair's counter seems to be reset, and deltas have no rate

Status: fixed

**Found by** a model that tested the clients.

**How it showed.** A reader's rate was 1,757 for 1 at a failover, and 0 for steady deltas.

**Cause.** Remote read ignored the function that the request's hints name.

**Fix.** For a function that reads a counter, a pair is bridged as in Pail's own queries, and deltas come as their running total. Other reads get the stored samples.

**Test.** `TestRemoteReadBridgesAPairsCountersForARate` and `TestSamplesForAnotherProgramsRateAreThoseOfOneCounter`.

**Cost.** Those samples are not the stored ones. The reader extrapolates them as any counter's, so for sparse deltas its answer is less exact than Pail's.
