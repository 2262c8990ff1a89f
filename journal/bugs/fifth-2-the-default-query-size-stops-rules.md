# fifth-2: the default query size kept rules from their states

Status: fixed

**Found by** a model that tested format 5.

**How it showed.** The default query size was 256 KiB, and a tenant with 2,000 alerts had 256 MiB of its own. After a restart, `/api/v1/alerts` got 422, and named a limit of 256 KiB as that tenant's.

**Cause.** The fix of [team-2](team-2-a-limit-for-every-tenant.md). States are stored under names of their own, which had no limit. The default held for those too, and no command could give them a larger one.

**Fix.** No query size holds for such names.

**Test.** lab/sim `TestTheDefaultQuerySizeKeepsNoRuleFromItsState`.

**Cost.** None.
