# MET-7: an OTLP request of 68 KB held a core for 16 s, and could not be stopped

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** Many resources with points years apart kept the decoder from looking at its request for 16 s.

**Cause.** For `target_info`, the translator walks from a resource's first point to its last, 150 s at a time, and calls Pail only for times that are new.

**Fix.** Pail shows the translator one point at a time, and gives way after each 64 KiB of work. It makes `target_info` itself, once for each resource, at times
that the resource's points have: every point has such a sample at most 150 s before it.

**Tests.** `TestDecodingOTLPCanBeStopped` fails without the fix. `TestTargetInfoIsNearEveryPointOfItsResource` checks the times on random input.

**Cost.** Decoding OTLP gauges takes about twice as long: `BenchmarkOTLP`, 2,000 points, went from 3.7 to 8.0 ms in single runs on a busy machine. Remote write is as it was.
Between two points that are over five minutes apart there is now no `target_info`, as there is no sample.
