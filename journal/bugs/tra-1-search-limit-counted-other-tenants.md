# TRA-1: a search was refused for the spans of other tenants

Status: fixed

**Found by** whom was not recorded.

**How it showed.** A tenant with one span in each of 856 blocks, beside 20,000 of another tenant, got 422 for a search that had to read them all: "passes the limit of 16777216 spans".

**Cause.** The limit counted every row of the row groups that were read, and small spans of several tenants share row groups.

**Fix.** It counts the tenant's own rows, as they are read.

**Test.** `TestOnlyATenantsOwnSpansCountTowardTheLimitOfItsSearch`, which was seen to fail without the fix. It also checks that the busy tenant is still refused.

**Cost.** The limit is noticed up to 16 row groups later. A search through shared row groups is bounded by the query's time alone.
