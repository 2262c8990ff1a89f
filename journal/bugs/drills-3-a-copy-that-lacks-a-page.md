# drills-3: a copy that lacks a page of the catalog brings back rows whose deletion was lifted

Status: limit

**Found by** a model that tested the operator's tools.

**How it showed.** A backup was kept up by a sync that deletes nothing, and missed a new page. After a repair of it, a sample showed that had been deleted before a lift.

**Cause.** The fix of [copies-1](copies-1-a-copy-across-a-lift.md) needs a whole checkpoint to say what is garbage.

**Fix.** The note for all lifts so far lists every block that was live then. If the stored checkpoint lacks a page, and surely follows from that note, a rebuild takes nothing that the note calls garbage.

**Test.** `TestACopyThatLacksAPageBringsNoRowOfALiftedDeletionBack`. `TestBugACopyThatLacksAPageAndTheNoteBringsNoRowOfALiftedDeletionBack` is marked.

**Cost.** As for copies-1, such a rebuild saves fewer rows from a copy that is not whole.

**What is left.** The rows still come back if the note is missing too, if the catalog was rebuilt since the lift, or if the leader has changed 32 times. The plan then warns of it.

**Why no fix is possible** without the note. Take a block of a lane that is closed. In one history the lost page lists it as live. In the other a purge has replaced it before the lift, by a block that the copy lacks. Without the note the bucket is the same in both.
The block must be kept in the first (P183), and not in the second (P160).

**Attempt.** A note from before a rebuild, or before 32 changes of leader, is passed over, since it could be of a history that a restore has undone. To take such a note all the same is one line, and the tests of lifts passed with it.
It was not kept. The checkpoint no longer lists the note's leader, so it would be a guess, and a wrong one drops live blocks without naming a loss. To know would take a longer list of leaders that outlasts a rebuild.

**Since `pail backup`.** A plain restore takes only a backup with a manifest, which holds all the pages. The rest of this page applies to `--salvage`.
The note of the last lift now serves as well as one for all lifts, as long as the list of blocks is whole.
