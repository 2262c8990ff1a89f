# series-9: a pair's count differs between a graph and an instant query

Status: open

**Found by** a model that tested the fixes to metrics.

**How it showed.** With frequent failovers, 65 of 28,650 steps were off by one. In 872a33df, 11,391 differed.

**Cause.** The fix of [MET-15](met-15-rare-failovers-pass-their-bounds.md) carries a surplus of samples on until it finds one to drop, so that depends on where the query begins.

**Attempt.** Forgetting a surplus that cannot be dropped at once [put counts off by up to three](mends-1-a-pairs-count-drifts.md), and was undone.

**Test.** `TestBugAWindowHasTheSamplesOfALongerSpanThoughAServerKeepsFailing`.
