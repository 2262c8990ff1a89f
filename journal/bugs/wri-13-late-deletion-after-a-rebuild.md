# WRI-13: after a rebuild without a witness, a late deletion made queries fail until a second repair

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A deletion that was asked for before the damage landed 20 s late, and took a block that the rebuild had made live again.

**Cause.** Without a complete base, a rebuild cannot tell garbage from live objects.

**Fix.** In that case it waits a minute after halting the catalog, and lists again. A minute is the longest that Pail takes a request to land late.

**Test.** lab/sim: TestALateDeletionDoesNotDamageARebuiltCatalog.

**Cost.** Such a repair takes a minute longer, during which reads are refused. A deletion that is later still needs a second repair, and loses no row.
