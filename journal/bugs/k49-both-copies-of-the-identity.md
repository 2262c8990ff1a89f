# K49: a store that has lost both `store` and `witness` cannot be mended

Status: fixed

**Found by** a reading of the journal and the manual.

**How it showed.** Repair asks for an earlier version of `store`.

**Cause.** Rows are found by hashes whose secret was only in those two objects. Both are at the bucket's top, so `rm DIR/*` takes both.

**Fix.** `catalog/store` holds a third copy. A new store has it from the start, and the leader's first sweep gives it to an older one.

**Tests.** `TestRepairMendsAStoreThatHasLostBothCopiesOfItsIdentity`, which was marked, and `TestAStoreOfAnEarlierReleaseGetsASpareIdentity`.

**Cost.** One small object, and one get for each new leader.

**Limit.** If all three are lost, repair still asks for an earlier version of `store`. To write every row again under a new secret was not tried.
