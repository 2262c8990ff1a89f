# clients-18: `WriteLogs` stores a time in the wrong unit in an arbitrary year

Status: fixed

**Found by** a model that tested the clients and connectors. Lines with `time.Unix(milliseconds, 0)` were stored in years from 2008 to 2182.

**Cause.** `UnixNano` wraps.

**Fix.** The call fails if a time does not survive that conversion.

**Test.** `TestATimeThatNanosecondsCannotHoldIsRefused`.

**Cost.** None.
