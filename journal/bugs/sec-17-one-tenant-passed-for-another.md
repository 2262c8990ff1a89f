# SEC-17: one tenant could see and silence another's alerts

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A group with a chosen name got the id of another tenant's group, and with it its state and its runner.

**Cause.** The id is an unkeyed xxh3, and nothing else told groups apart.

**Fix.** A group also has a key, from SHA-256. Runners and caches go by the key, and every line of state has it as the label
`owner`. The id still chooses times, nodes and streams, so nothing moves at an upgrade. A group reads lines without an owner too,
but none from before it was created. So alerts that fire outlast the upgrade, and a twin loaded afterwards finds nothing.
Of a line without an owner, a group keeps only the alerts that its own tenant's `ALERTS` has shown. So a twin from before the upgrade finds nothing either.

**Tests.** `TestAnAlertOutlastsAnUpgradeAndAnotherTenantsGroupWithItsID`, `TestAGroupWithAnotherTenantsIDReadsNoStateOfTheFirstVersion`, and `TestARuleGroupCannotPassForAnotherTenants` in
cmd/pail.

**Cost.** Format: the lines of state have a new label. At an upgrade from 6aee70d, an alert starts anew if its samples in `ALERTS` are gone.
