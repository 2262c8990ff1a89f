# SEC-13: refused series lifted a tenant's rate limit

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** 200,000 samples were stored in 2.2 s at a limit of 100 a second, by writes with one long series that had a place and many short ones that had none.

**Cause.** The keeper gave back rows in proportion to the refused series, as if each had equally many.

**Fix.** The keeper gives back one row for each refused series, which is the least that it has. The node that cuts the write down knows the true number, and gives back the rest in a second call.

**Tests.** `TestRefusedSeriesDoNotLiftTheRateLimit` and `TestRefusedSeriesOfManyRowsDoNotUseUpTheRate` (cmd/pail, large).

**Cost.** A new call between nodes, made only for a write that loses more rows than series. If it fails, or the keeper is of an older build, those rows count as the keeper counted them.
