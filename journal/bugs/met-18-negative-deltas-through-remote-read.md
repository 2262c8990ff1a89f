# MET-18: through remote read, a negative delta looked like a reset

Status: fixed

**Found by** a reading of the fix for [clients-16](clients-16-remote-read-of-counters.md), which caused it. No release had it.

**Cause.** For a `rate`, deltas come as a running total. A negative one makes that fall, so the reader adds the whole total again.

**Fix.** No samples give a reader a negative rate, so such a read is refused, and the reply names the metric. Pail's own queries answer it.

**Test.** `TestNegativeDeltasAreNotGivenToAnotherProgramAsACounter`.

**Cost.** That read has no answer.
