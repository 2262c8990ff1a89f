# restores-1: a frozen old node can damage a store that was restored onto its prefix

Status: fixed

**Found by** seed 8895 of `TestBackupsAndRestoresLoseNothing`, which is 1 of 200 new seeds. It failed in 9 of 120 runs.

**How it shows.** The old prefix is emptied and restored into, while an old node is frozen between its check of the store's id and a request. That request lands when it wakes, and the node then exits.

1. A commit record lands behind the fence of its lane. fsck called the new store's checkpoint an old one, and a repair rebuilt the catalog and set the retention to 100 years. This one is mended.
2. The same happens with the record of a lane that was opened after the backup, and so has no fence.
3. A sweeper deletes what had become garbage since the backup. The new store needs that, so rows are lost until the backup is restored again.

**Cause.** A restored store keeps the old one's keys, and no request names its store.

**Fix of the first.** A restore marks its fences. No node of the new store writes to those lanes, so a slot behind one says nothing about the checkpoint, and nodes, fsck and repair pass over it. The small record stays in the bucket. The seed then passed 60 runs of 60.

**Options for the rest.** A store's id in each record, or in each lane's id, would mend the second. It was not built, since it changes every commit, and a record that was wrongly taken for foreign would be a lost write. Nothing can fence the third while the keys are the same.

Two ways to give the new store other keys were rejected on paper, and neither was built:

- A suffix with the store's id on every key. Each command must then know the id before it can name any object, and repair and salvage exist for stores that have lost theirs.
- A folder of its own, with a pointer at the top. If that one object were lost, a node would make an empty store there and answer from it. That is worse than this bug, and needs no frozen node.

**Fix of the rest.** A restore or a salvage refuses, before its first put, a prefix where the store or an ancestor has lived. `--old-nodes-ended` overrides that, and all three cases are then the operator's risk.
Each manifest lists those homes: where the backup read the store, the homes of the backup before, and those in the object `homes`, which a restore leaves in its new store. No node reads that object, and no format changed for nodes.
If the prefix is not empty either, the refusal gives both reasons, so that nobody deletes a store in vain.

| Compared | How |
|---|---|
| Slashes, escapes, the case of a host or a bucket, `profile`, `addressing`, `region`, a user in the endpoint | left out |
| Amazon S3 | by partition and bucket, at any of its endpoints, since a name is unique there |
| Any other endpoint, also one from a variable | by host, port and path. A second region's server is another place, with the same bucket and prefix too. Ports 80 and 443 are one, and so are `localhost` and its addresses |
| A directory | by the path as given and as resolved at the backup. The restore follows both again, and compares inodes |

The machine's name is no part of a directory's or the loopback's place. A container gets a new name on the same volume, and a wrong refusal costs one flag, where a wrong consent costs rows.

What it cannot know is in [restores-2](restores-2-an-old-prefix-that-no-backup-knows.md).

**Test.** internal/backup: `TestARecordOfAFrozenOldNodeDoesNotDamageARestoredStore`, and homes_test.go, which has the two tests that were marked. internal/store/bucket: place_test.go.
Where `TestBackupsAndRestoresLoseNothing` restores in place, it demands the refusal, and then gives the flag though a node is frozen, so that it goes on testing the fences and that node's exit. A rare new seed can therefore still meet the second or third case.

**Cost.** One byte in each fence of a restore, one get for each backup, and one put for each restore.
