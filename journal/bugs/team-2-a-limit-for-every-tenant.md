# team-2: a limit or a retention for `'*'` was accepted, and applied to nobody

Status: fixed

**Found by** a model that set a store up for several teams.

**How it showed.** After `pail access limit '*' --series 10`, the limit was listed, and a tenant wrote 100 series.

**Cause.** `*` is a valid name for a tenant, and was taken for one.

**Fix.** Each limit of `*` now holds for the tenants that lack that limit. Going by the tenant instead would have let a rate for one tenant take away its default limit on series.
A retention for `*` is refused, since the store has a default already.

An operator may have set either long ago, and seen no harm. If they came alive, the limit would refuse rows and the retention would delete them. So the upgrade drops both, and logs what it dropped.
The default is stored in a field of its own. So an old policy that is put back sets none, and a slow node's migration cannot take a new default for an old one.

**Test.** `TestTheLimitsOfStarHoldWhereverATenantHasNoneOfItsOwn` in internal/access, `TestAnUpgradeDropsAndReportsWhatWasSetForTheTenantStar` and two more in internal/store/migrate, and `TestTheTenantStarHasLimitsButNoRetention` in cmd/pail.

**Cost.** A tenant that is really called `*` can have no limit or retention of its own.
