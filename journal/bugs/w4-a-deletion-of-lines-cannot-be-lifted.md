# W4, team-4: a deletion of log lines cannot be lifted until their neighbours expire

Status: fixed

**Found by** a reading of the journal and the manual.

**How it showed.** `pail delete --lift` got 400 while any block might have lines of the deletion's time, and matching rows went on being dropped.

**Cause.** Lines count once by the id of their group. A purged group keeps its id, so only the standing deletion makes it count like a retry that is whole.

**Attempt.** Once scans and merges took [the copy with the most rows](logs-10-copies-that-differ.md), the refusal was simply taken out. But a node of 872a33df could still serve the store, and took whichever copy it met first.
After a lift and a retry, a real one gave now 192 lines and now 182, in 18 of 40 strong reads. So the refusal was put back.

**Fix.** [Format 5](../format-version.md#format-5) shuts that release out, and the refusal is gone.

That alone gave a wrong answer, which six random histories missed and a staged one showed. A line is deleted, the deletion is lifted, and the write is sent again. A second deletion then takes two lines.
The retry's block is purged first, and so has fewer rows than the first copy, which has yet to lose those two. Scans took the first copy, and the line that had come back was missing until the second purge.
Purging the oldest block first would not do, since a merged block's date says nothing of each row. To purge all copies in one step would have each purge read all its neighbours.
So after any lift of logs, a scan that masks rows ranks the copies by the rows that it shows.

team-4 was the same bug as a user meets it. Lines that were deleted by mistake were sent again from a backup, got 204 and vanished, and the deletion could not be lifted. They are now back if they are sent after the lift.

**Test.** lab/sim: `TestLinesThatWereDeletedByMistakeAreBackWhenSentAgainAfterALift`, `TestLinesThatWereSentAgainAfterALiftStayWhileAnotherDeletionIsPurged` and `TestDeletionsLiftsAndRetriesOfLinesAgreeWithANaiveModel`.

**Cost.** After a lift of logs, a scan that meets unpurged rows may match them twice, and hold the deletions' selectors twice.
