# LOG-16: a list of services for the last hour had those of five hours ago

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A service was left out before a flush, and listed after it.

**Cause.** A listing took every name of a block that overlapped its window.

**Fix.** That is now so only for blocks within a minute of the window. Of any other, a name that is not yet listed is looked for in the window's row groups that the term index does not rule out.

**Tests.** `TestAListOfServicesLeavesOutThoseOfOtherHours`, and random windows in `TestAgainstModel`.

**Cost.** A list with bounds may read row groups of the blocks at its edges. No format changed, so older blocks are answered rightly too.

**Not taken.** Times for each name in the directory: that changes the format, and a first and last time still say nothing of a window between them.

**Tried against the fix.** 1,500 random windows over ten hours of spans, through flushes and merges. The lists of services and operations had every name of the window, and none from over a minute outside.
