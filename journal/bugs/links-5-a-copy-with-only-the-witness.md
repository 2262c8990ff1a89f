# links-5: a backup that lacks `catalog/` brings back rows whose deletion was lifted

Status: open

**Found by** a model that tested the fix of [drills-3](drills-3-a-copy-that-lacks-a-page.md).

**How it shows.** A backup is kept up by a sync that deletes nothing, and has lost `catalog/`. Its witness and its note are from after the lift. After a repair the deleted rows show, and the plan does not warn of it.

**Cause.** That fix and its warning go only by the stored checkpoint.

**Attempt.** The witness stood in for the missing checkpoint, and the marked test passed. But if the copy also lacked the block that the purge had written, another tenant's row of that block was then lost.
Today's repair names that loss too, but saves the row from the older block. So the change was not kept. Leaving out only the garbage whose replacements are there was not tried.

**Meanwhile.** Delete those rows again after such a repair.

**Test.** `TestBugACopyThatHasOnlyTheWitnessBringsNoRowOfALiftedDeletionBack` is marked.

**Cost.** None.
