# RES-2: one tenant's recording rules got the other tenants' reads refused

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** 500 rules wrote three times as fast as the query node could upload, and most of another tenant's reads got 503.

**Cause.** The refusal of a tenant that outruns compaction never reached its rules.

**Fix.** While a tenant is refused, its recording rules owe their evaluations and show as failing. Its alerting rules go on,
unless they read those series.

**Tests.** `TestATenantThatMustWriteLessRecordsLaterAndStillAlerts`.

With real nodes and the load that first showed it, none of the other tenant's 148 reads was refused.

**Cost.** A tenant whose clients outrun compaction gets its recorded series, and the alerts on them, later.
