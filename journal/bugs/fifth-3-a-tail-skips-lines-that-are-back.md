# fifth-3: a live tail did not send the lines that a retry brings back after a lift

Status: limit

**Found by** a model that tested format 5.

**How it showed.** A write loses some of its lines to a deletion, and the deletion is lifted. A tail is opened, and the same write is sent again. Queries showed the lines again, but the tail did not send them, against P50.

**Cause.** The fix of [W4](w4-a-deletion-of-lines-cannot-be-lifted.md) made this possible. A tail sent each group of lines once, and took the whole copy for a retry of the purged one.

**Fix.** A step sends the rows that its copies have, and that the copies inside its first cursor lack. Each gets a number of its own in `groups`, so clients need no change.
That takes both copies. A flush or a merge that drops the poorer one now notes with each of its commits how many rows it lacked. A tail that has had only such a commit, and comes to a fuller one, closes with status 1008.

A tail that sent a line before its deletion sends it again when it is back. Its cursor is the same as that of a tail that never had the line, and a query shows the line as new to both.

**Attempts.** To close whenever the headers' counts of rows differ would have been shorter. But while another deletion awaits its purge, copies with equal counts can show different lines, and the reverse.

Comparing the copies was not enough. A tail remembers the last groups that it has sent, and deletions may take all of such a group before it comes back with other lines.
To give the groups new numbers at each lift still lost lines in 31 of 300 random histories, since the last deletion may follow the lift. They now get new ones whenever the deletions change, once any of logs has been lifted. After a lift a step also reads only the copies that its cursors hold, where any copy would do before.

**Why the rest is a limit.** To send the lines after a merge, a block would need to say of each row which commit brought it.
So a tail closes there, even if its filter would have left those lines out, or they have been deleted again. In some 600 histories, tails that were behind closed 457 times, and 59 times no line was due. No tail that kept up closed.
A group that has a copy [without an origin](tai-8-a-tail-closes-at-rows-without-an-origin.md) keeps no commits, so there a tail that is behind the merge still skips the lines.

**Test.** lab/sim: `TestALiveTailSendsOnlyTheLinesThatAreBackWhenAWriteIsSentAgainAfterALift`, `TestALiveTailSendsAWriteThatIsBackAfterItLostAllItsLines`, `TestALiveTailThatIsBehindAMergeClosesOnlyIfLinesAreBack` and `TestLiveTailsAgreeWithANaiveModelOfDeletionsLiftsAndRetries`.

No test notices if copies with equal counts go uncompared while a deletion stands. That takes a retry that is purged before the earlier copy, and 60 new seeds had none.

**Cost.** After a lift of logs, a step that meets copies of different sizes, or any retry while a deletion stands, reads its streams' lines within 30 s of them. A tail that catches up from blocks decodes their ids and filters twice.
A retry of lines that have expired or been lost is sent again if the deletions have changed in between.
