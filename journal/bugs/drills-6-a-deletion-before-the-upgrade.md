# drills-6: a deletion under 872a33df still stops late rows from firing alerts after the upgrade

Status: fixed

**Found by** a model that tested upgrades.

**How it showed.** A metric was deleted under 872a33df, and the node was upgraded. A late sample of another metric, dated before the deletion, fired nothing, and no missed replay was counted.

**Cause,** as read from the code. That build takes any deletion for a repair, and stores in the group's record that nothing before it is to be replayed. This one cannot tell that from a real repair. It is over 6 hours after the deletion.

**Fix.** It need not tell them apart, since a repair no longer stops replays either. A node that takes a group over lowers a floor that stands at the last repair, and what it finds up to there has `pail_doubt`. It goes back to the group's last edit at most.
The first attempt did that in the first pass. The followers could start before it, and their report raised the cursors again.

**Test.** `TestALateRowFiresThoughAnEarlierFormatHadStoppedTheReplays`, and lab/bugs `TestADeletionBeforeTheUpgradeStopsNoOtherReplay`.

**Cost.** Once, such a rule goes over up to 6 hours again, and can page for rows that were deleted.
