# SEC-19: one tenant's lists of alerts got another's refused

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** While one tenant asked from 500 clients, another's first request got 429.

**Cause.** States were read as the one tenant `/rules`, with one limiter and one account.

**Fix.** Those reads are admitted and charged as the tenant that asked (`signal.Query.Payer`).
That alone was not enough on crowded cores: 500 lists of 16 reads each queued for the scheduler's lock, and the other tenant's list timed out behind them. So a tenant has four lists at a time.

**Tests.** `TestOneTenantsListsOfAlertsLeaveOthersRoom` in cmd/pail.

**Cost.** A tenant's fifth list waits for one of the four.
