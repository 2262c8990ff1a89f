# samples-2: a burst between two replica names is erased

Status: fixed

**Found by** a model that tested the fixes to metrics. No release had it.

**How it showed.** A lone server was replaced while its target counted 500 errors, and `increase` was 20.

**Cause.** A step that no server spanned was bridged if it was ten times the usual rate.

**Fix.** That rule is gone. What it mended is part of [K14](k14-a-pair-at-a-failover.md) again.

**Test.** `TestABurstBetweenAServerAndItsSuccessorCounts`.

**Cost.** None.
