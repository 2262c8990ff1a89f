# SEC-24: metric names could be chosen to share one place in the series limit

Status: fixed

**Found by** whom was not recorded.

**How it showed.** 100 series with chosen names and job had one identity, so a tenant could store any number of series past its limit.

**Cause.** The name and the job were hashed with XXH3 and no secret. With a known seed, eight chosen letters make it ignore the next eight.

**Fix.** They are hashed with the tenant's secret seed, as the other labels are.

**Test.** metrics/chunk `TestNamesCannotBeChosenToShareAPlace`, which found one identity before the fix.

**Cost.** Every series has a new identity. So that none counts twice, the objects under `quota/` have a new name and the call about quotas a new number.
Series keep their places through an upgrade ([CHK-7](chk-7-an-upgrade-forgot-the-active-series.md)), and while both builds run, each counts its own.

**Tried against the fix.** A real node of c82c954 and a new one took writes and each other's retries on one store. Each sample counted once, the new node held the limit, and `fsck` found no damage.
