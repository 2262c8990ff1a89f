# doors-4: marks that outlast a rollback to 872a33df stop the next upgrade

Status: fixed

**Found by** a model that tested the fixes to restores and lifts.

**How it showed.** The upgraded nodes refused a store that 872a33df had been serving.

**Cause.** The fixes of again-5 and BUC-16. `lifts/` and `retention-lineage` outlast a backup that is copied over the bucket. 872a33df then gave out the same numbers again, and both were matched by number alone.

**Fix.** A note counts only against a deletion that was made before it, or against its own ancestors. A new lift replaces a namesake's note. The lineage counts only if the bucket stored it no earlier than the mark.

**Tests.** `TestANoteThatAnEarlierReleaseIgnoredStopsNoUpgrade`, which was marked, `TestANoteIsHeldOnlyAgainstTheDeletionThatWasLifted`, `TestARebuildDoesNotLiftADeletionByItsNamesakesNote` and `TestTheLineageOfAnUndoneRetentionStopsNoUpgrade`.

**Cost.** A starting node reads the notes that an undone history has left. A copy of the bucket that brings the mark after its lineage has no lineage until the next change.

**Limit.** If the very deletion that was lifted stands again after going back, new nodes still ask for a repair, which names it.
