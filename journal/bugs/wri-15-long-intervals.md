# WRI-15: a long flush or compact interval got writes refused on an idle store

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** At `--flush-interval 10s` a quarter of the writes got 429. At `--compact-interval 2h` all did, after an hour.

**Cause.** Writes are refused once one has waited 6 s, or a shard is an hour behind. Nothing held the flags below those limits.

**Fix.** A node uses at most 5 s and 30 minutes, and logs a warning. Both flags mean "at most", so they keep their meaning. To refuse to start would have turned an upgrade into an outage.

**Test.** lab/sim `TestLongIntervalsDoNotGetWritesRefused`.

**Cost.** The bill for requests cannot be lowered past that of a flush every 5 s.
