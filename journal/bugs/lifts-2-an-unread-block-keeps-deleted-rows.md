# lifts-2: a restored block that repair cannot read for a moment keeps its deleted rows

Status: fixed

**Found by** a model that tested the fix of [again-5](again-5-a-repair-deletes-rows-since-a-lift.md).

**How it showed.** A proxy spoilt six replies alike, and a deleted line showed after the repair.

**Cause.** That fix left such a block in the catalog, for the next pass to give up. The next pass could read it.

**A try that fell short.** The purge gave the block up at once. That cost a sound block, and the plan without `--apply` did not show it.

**Fix.** Before anything is written, the plan checks each block that needs a purge, and gives up those that fail twice, as it does any other. If a block has passed and its purge then fails, the repair fails and can be run again.

**Tests.** `TestARestoredBlockThatCannotBeReadDuringItsPurgeIsGivenUp`, `TestARestoredBlockThatWasReadSoundlyIsNotGivenUpDuringItsPurge` and `TestAPlanAndItsRepairGiveUpTheSameRestoredBlock`.

**Cost.** Those blocks are read once more.
