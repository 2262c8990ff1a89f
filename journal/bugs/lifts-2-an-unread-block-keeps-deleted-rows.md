# lifts-2: a restored block that repair cannot read for a moment keeps its deleted rows

Status: fixed

**Found by** a model that tested the fix of [again-5](again-5-a-repair-deletes-rows-since-a-lift.md).

**How it showed.** A proxy spoilt six replies alike, and a deleted line showed after the repair.

**Cause.** That fix left such a block in the catalog, for the next pass to give up. The next pass could read it.

**Fix.** It is given up at once, and named as a loss.

**Test.** `TestARestoredBlockThatCannotBeReadDuringItsPurgeIsGivenUp`.

**Cost.** None.
