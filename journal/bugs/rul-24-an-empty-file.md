# RUL-24: an empty rule file lost its name

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** It was listed as `""`, and could not be deleted.

**Cause.** `decodeShelf` took the zero `File` for an earlier copy.

**Fix.** It checks that there was one.

**Tests.** `TestAnEmptyFileKeepsItsName`.

**Cost.** None.
