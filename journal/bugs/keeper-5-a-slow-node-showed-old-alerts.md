# keeper-5: a node with a slow clock listed old alerts

Status: fixed

**Found by** a model that tested wrong clocks.

**How it showed.** An ingester that was a minute behind listed no alert for 40 s after it had fired.

**Cause.** It kept a state until the next evaluation was due by its own clock.

**Fix.** It goes by the bucket's clock if that is further on.

**Test.** `TestASlowClockShowsNoOldState`.

**Cost.** None.
