# links-5: a backup that lacks `catalog/` brings back rows whose deletion was lifted

Status: fixed

**Found by** a model that tested the fix of [drills-3](drills-3-a-copy-that-lacks-a-page.md).

**How it shows.** A backup is kept up by a sync that deletes nothing, and has lost `catalog/`. Its witness and its note are from after the lift. After a repair the deleted rows show, and the plan does not warn of it.

**Cause.** That fix and its warning go only by the stored checkpoint.

**Fix.** The witness stands in for a missing checkpoint. That was once tried and dropped: if the copy also lacks the block that the purge wrote, another tenant's row of that block is lost, which the older block could have saved.
But that loss is named, and it is what a copy with its checkpoint has always had. A deleted row that came back was silent. And `pail backup` makes no such copy.

**Test.** internal/repair: `TestACopyThatLacksAPageBringsNoRowOfALiftedDeletionBack`.

**Cost.** That named loss.
