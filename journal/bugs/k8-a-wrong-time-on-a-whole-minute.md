# K8: a time that lacks a digit is stored in the 1970s if it falls on a whole minute

Status: open

**Found by** a reading of the journal and the manual.

**How it showed.** The row is acknowledged, and no query of the present finds it.

**Cause.** Real measurements of the 1970s have whole minutes, and are taken.

**Fix.** The two requests are the same bytes, so no check can refuse one and take the other.

**Test.** `TestBugATimeThatLacksADigitIsRefusedOnAWholeMinuteToo` is marked.

**Cost.** None.
