# RUL-17: `pail retention --tenant "" 1d` shortened everybody's retention

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A script with an unset variable changed the store's default, which deletes rows within seconds.

**Cause.** The command could not tell an empty `--tenant` from none, and did not check the name.

**Fix.** A `--tenant` that is given must be a valid name.

**Tests.** cmd/pail: TestAnEmptyTenantDoesNotSetEverybodysRetention, TestRetentionRefusesNamesThatNoTenantCanHave.

**Cost.** None.
