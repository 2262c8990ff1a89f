# lifts-1: a repair that is killed and run again purges the rows since a lift

Status: fixed

**Found by** a model that tested the fix of [again-5](again-5-a-repair-deletes-rows-since-a-lift.md).

**How it showed.** The lift had no note. The second run took all the tenant's newer lines, and found no loss.

**Cause.** That fix. The first run made a note of the witness, and left out the live blocks whose `Purged` was past the deletion. By that note they were garbage from before the lift.

**Fix.** A note lists every live block that has the deletion's tenant, keys and times.

**Test.** `TestARepairThatIsKilledAsItPurgesKeepsTheRowsSinceALift`.

**Cost.** About 35 bytes of the note for each such block.
