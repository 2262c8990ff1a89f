# samples-9: a rise is erased if the target restarts just after a failback

Status: fixed

**Found by** a model that tested the fixes to metrics. No release had it.

**How it showed.** Both servers saw a counter rise by 500, and `increase` was 0.

**Cause.** A step counted nothing if its witness had seen a reset.

**Fix.** It counts what the witness saw before the reset.

**Test.** `TestARiseJustBeforeAFailbackAndAResetCounts`.

**Cost.** None.
