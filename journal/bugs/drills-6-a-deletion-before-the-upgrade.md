# drills-6: a deletion under 872a33df still stops late rows from firing alerts after the upgrade

Status: limit

**Why it is a limit.** It ends 6 hours after the deletion, and only the old build could have stored what tells it from a repair.

**Found by** a model that tested upgrades.

**How it showed.** A metric was deleted under 872a33df, and the node was upgraded. A late sample of another metric, dated before the deletion, fired nothing, and no missed replay was counted.

**Cause,** as read from the code. That build takes any deletion for a repair, and stores in the group's record that nothing before it is to be replayed. This one cannot tell that from a real repair. It is over 6 hours after the deletion.

**Fix.** None was tried.

**Test.** lab/bugs `TestBugADeletionBeforeTheUpgradeStopsNoOtherReplay`.

**Cost.** None.
