# restores-1: a frozen old node can damage a store that was restored onto its prefix

Status: open

**Found by** seed 8895 of `TestBackupsAndRestoresLoseNothing`, which is 1 of 200 new seeds. It failed in 9 of 120 runs.

**How it shows.** The old prefix is emptied and restored into, while an old node is frozen between its check of the store's id and a request. That request lands when it wakes, and the node then exits.

1. A commit record lands behind the fence of its lane. fsck called the new store's checkpoint an old one, and a repair rebuilt the catalog and set the retention to 100 years. This one is mended.
2. The same happens with the record of a lane that was opened after the backup, and so has no fence.
3. A sweeper deletes what had become garbage since the backup. The new store needs that, so rows are lost until the backup is restored again.

**Cause.** A restored store keeps the old one's keys, and no request names its store.

**Fix of the first.** A restore marks its fences. No node of the new store writes to those lanes, so a slot behind one says nothing about the checkpoint, and nodes, fsck and repair pass over it. The small record stays in the bucket. The seed then passed 60 runs of 60.

**Options for the rest.** A store's id in each record, or in each lane's id, would mend the second. It was not built, since it changes every commit, and a record that was wrongly taken for foreign would be a lost write. Nothing can fence the third while the keys are the same.
To refuse the prefix that a backup was taken from would mend all three, as far as two URLs can be compared. But `pail restore` promises to take any empty prefix, and it would also refuse an operator who has ended every node. The manual asks for a prefix that no old node can reach.

Two ways to give the new store other keys were rejected on paper, and neither was built:

- A suffix with the store's id on every key. Each command must then know the id before it can name any object, and repair and salvage exist for stores that have lost theirs.
- A folder of its own, with a pointer at the top. If that one object were lost, a node would make an empty store there and answer from it. That is worse than this bug, and needs no frozen node.

**Test.** `TestARecordOfAFrozenOldNodeDoesNotDamageARestoredStore`. `TestBugARecordOfALaneThatTheBackupLacksDoesNotDamageARestoredStore` and `TestBugASweepOfAFrozenOldNodeTakesNothingFromARestoredStore` are marked.

**Cost.** One byte in each fence of a restore.
