# W4, team-4: a deletion of log lines cannot be lifted until their neighbours expire

Status: fixed

**Found by** a reading of the journal and the manual.

**How it showed.** `pail delete --lift` got 400 while any block might have lines of the deletion's time, and matching rows went on being dropped.

**Cause.** Lines count once by the id of their group. A purged group keeps its id, so only the standing deletion makes it count like a retry that is whole.

**Attempt.** Once scans and merges took [the copy with the most rows](logs-10-copies-that-differ.md), the refusal was simply taken out. But a node of 872a33df could still serve the store, and took whichever copy it met first.
After a lift and a retry, a real one gave now 192 lines and now 182, in 18 of 40 strong reads. So the refusal was put back.

**Fix.** [Format 5](../format-version.md#format-5) shuts that release out, and the refusal is gone.

team-4 was the same bug as a user meets it. Lines that were deleted by mistake were sent again from a backup, got 204 and vanished, and the deletion could not be lifted. They are now back if they are sent after the lift.

**Test.** lab/sim: `TestLinesThatWereDeletedByMistakeAreBackWhenSentAgainAfterALift` and `TestDeletionsLiftsAndRetriesOfLinesAgreeWithANaiveModel`.

**Cost.** None.
