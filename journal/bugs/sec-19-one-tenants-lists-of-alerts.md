# SEC-19: one tenant's lists of alerts got another's refused

Status: fixed

**How it showed.** While one tenant asked from 500 clients, another's first request got 429.

**Cause.** States were read as the one tenant `/rules`, with one limiter and one account.

**Fix.** Those reads are admitted and charged as the tenant that asked (`signal.Query.Payer`).

**Tests.** `TestOneTenantsListsOfAlertsLeaveOthersRoom` in cmd/pail.

**Cost.** None.
