# series-9: a pair's count differs between a graph and an instant query

Status: fixed

**Found by** a model that tested the fixes to metrics. No release had it.

**How it showed.** With frequent failovers, 65 of 28,650 steps were off by one.

**Cause.** The fix of [MET-15](met-15-rare-failovers-pass-their-bounds.md) carried a surplus of samples on until it found one to drop, so that depended on where the query began.

**Fix.** A surplus that cannot be dropped at once is forgotten.

**Test.** `TestAWindowHasTheSamplesOfALongerSpanThoughAServerKeepsFailing`.

**Cost.** None.
