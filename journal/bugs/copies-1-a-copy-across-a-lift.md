# copies-1: a copy that was made across a lift brings deleted rows back

Status: partly fixed

**Found by** `TestRestoresAndRepairsLoseOnlyWhatTheySay`, with the seeds 3042 and 3254.

**How it showed.** The segments were copied before a lift, and the checkpoint after it. After the repair, a deleted span showed.

**Cause.** Where blocks or records were missing, a rebuild took older objects in their place. Nothing in the copy said which of their rows were deleted.

**Fix.** Once a store has had a lift, a rebuild takes nothing that the stored checkpoint calls garbage. The missing blocks are named as losses, as they are by a repair that rebuilds nothing.

**Test.** `TestACopyThatWasMadeAcrossALiftBringsNoDeletedRowBack`.

**Cost.** Such a rebuild saves fewer rows from a copy that is not whole.

**What is left.** The same happens if `deletions` was copied after the lift, and the checkpoint, the witness and `lifts/` before it. Seed 5098 showed that. Nothing in such a copy says which objects are from before the lift. No fix was tried. `TestBugACopyThatShowsALiftOnlyInItsDeletionsBringsNoDeletedRowBack` is marked.
