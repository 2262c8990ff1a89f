# operator-6: one orphan segment held up every wait and lift

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** On a sound copy of a live bucket, no deletion was ever reported as gone.

**Cause.** A segment of a lane that nothing else showed was never garbage.

**Fix.** The sweeper registers such a lane once the segment is a minute old. The leader fences it, and the segment is swept.

The random check of restores found two more of the kind. Blocks of an unknown lane now make fsck name its registration, and repair registers it. The sweeper does not, since a restore into a new store brings its blocks first. And an upload that no record took stayed for as long as its spare lane was idle. Its writer now gives it up as it does a losing copy.

**Test.** `TestASegmentOfAnUnknownLaneHoldsUpNoDeletion`, `TestRepairRegistersALaneOfWhichACopyHasOnlyBlocks` and `TestAnUploadThatASpareLaneNeverCommitsHoldsUpNoDeletion`.

**Cost.** fsck lists the blocks.
