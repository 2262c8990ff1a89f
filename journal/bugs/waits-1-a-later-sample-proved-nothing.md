# waits-1: after an outage, a Collector's newest sample was taken as proof of its held ones

Status: fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** With a Collector at its defaults, a restart paged for a single high sample, and for too few samples. The third fix of [rules-5](rules-5-an-outage-paged-for-rows-on-their-way.md) caused it.

**Cause.** It assumed that a sender sends a series in order. Each of the Collector's batches backs off by itself.

**Fix.** That part was undone.

**Test.** `TestASampleAfterAnOutageProvesNothingOfEarlierOnes`.

**Cost.** Gauges with `for` wait for up to 50 s again.
