# RES-6: to lower a tenant's rate lifted it altogether for up to 10 s

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** Two nodes took 390,500 rows in the 15 s after a rate was lowered from 1,000 to 500.

**Cause.** Each write brings the limit that its own node knows, and a higher limit forgave all debt. While the nodes disagreed, that happened at every other write.

**Fix.** The debt is kept both in rows and in time. A higher limit shortens the time in which the rows are earned, and a lower one leaves it as it is. No row is forgiven.

**Tests.** `TestToLowerARateDoesNotLiftIt` and `TestAChangeOfRateLeavesNoLongDebt` (internal/access/quota).

**Cost.** A raised limit no longer frees at once a tenant that is more than 5 s of the new rate in debt.

**Not taken.** To keep the debt in rows alone. A tenant whose rate fell from a million to a hundred would then be refused for hours.
