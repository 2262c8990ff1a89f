# seconds-2: the stamp of a node whose clock was ahead was swept before its rows

Status: fixed

**Found by** a model that tested the second fixes of repair and limits. A retry with a key then counted twice.

**Cause.** The fix of windows-1 looked only at blocks with expired lines, and these had hours left.

**Fix.** It also looks at those whose lines expire within the four hours that it allows for a wrong clock.

**Test.** `TestAStampStaysBesideRowsThatAFastClockHasDated` in internal/compact, seen to fail without the fix.

**Cost.** Stamps can stay a few hours longer.
