# copies-1: a copy that was made across a lift brings deleted rows back

Status: fixed

**Found by** `TestRestoresAndRepairsLoseOnlyWhatTheySay`, with the seeds 3042 and 3254.

**How it showed.** The segments were copied before a lift, and the checkpoint after it. After the repair, a deleted span showed.

**Cause.** Where blocks or records were missing, a rebuild took older objects in their place. Nothing in the copy said which of their rows were deleted.

**Fix.** Once a store has had a lift, a rebuild takes nothing that the stored checkpoint calls garbage. The missing blocks are named as losses, as they are by a repair that rebuilds nothing.

**Test.** `TestACopyThatWasMadeAcrossALiftBringsNoDeletedRowBack`.

**Cost.** Such a rebuild saves fewer rows from a copy that is not whole.

**If only `deletions` shows the lift,** as with the seed 5098, nothing says which objects are from before it. The deletion then stands again, and the plan names the rows that it covers as a loss.
That would be wrong where 872a33df has made the lift and only the catalog was put back. So it needs a sign that the bucket is a torn copy: a stored block that has such rows, or `lifts/` without this lift's note. The first deletion puts an empty note there.
The tests are `TestACopyThatShowsALiftOnlyInItsDeletionsBringsNoDeletedRowBack`, which was marked, `TestACopyAcrossALiftHidesTheDeletedRowsOfBlocksThatNoCheckpointNames` and `TestALiftOfAnEarlierReleaseOutlastsACatalogThatIsPutBack`. It costs one get for each change of the deletions.
