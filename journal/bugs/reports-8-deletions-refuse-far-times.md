# reports-8, restore-1: deletions refused times that Prometheus takes

Status: fixed

**Found by** a model that tried other projects' bug reports.

**How it showed.** `end=9999999999` got 400.

**Cause.** The number was read as a duration, which ends at 292 years and has no exponent.

**Fix.** Seconds up to the year 9999, the first second of the year 1, and exponents are taken. At first every large number was, so milliseconds with a fraction meant no end, and took all later rows (restore-1). Those are refused again.

**Test.** `TestADeletionTakesTheTimesThatPrometheusDoes`.

**Cost.** None.
