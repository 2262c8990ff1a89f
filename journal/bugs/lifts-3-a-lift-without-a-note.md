# lifts-3: a backup that is copied over a lift of 872a33df costs the rows since

Status: limit

**Found by** a model that tested the fix of [again-5](again-5-a-repair-deletes-rows-since-a-lift.md).

**How it showed.** Repair found no damage, and the deletion stood again.

**Cause.** 872a33df puts no note, and heeds none.

**Fix.** When a node starts, it puts one note for all earlier lifts. If an old node has gone on from the restored checkpoint, the plan names what the deletion may have taken meanwhile.

**Test.** `TestALiftThatAnEarlierReleaseServedOutlastsABackup`. `TestBugALiftThatOnlyAnEarlierReleaseHasSeenOutlastsABackup` is marked.

**Cost.** One get for each node that starts on a store that has had a lift.

**What is left.** The same loss, if the backup is copied with the nodes stopped, and no node of this release has seen the lift.

**Why no fix is possible.** Take a deletion with a selector, and a row that is still in its segment. In one history the deletion was lifted and the row then came. In the other it stood, and the row is one that it must hide (P160). The backup has overwritten every object in which they differ.
