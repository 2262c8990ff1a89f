# K32: deleted content stays in a deletion's selector, and in what rules made of it

Status: limit

**Found by** a reading of the journal and the manual.

**How it showed.** A password that a line filter names is in the checkpoint after `--wait`.

**Cause.** A deletion stands, so that it covers retries, and needs its selector for that.

**Fix.** A lift takes the selector out of the bucket, and since [W4](w4-a-deletion-of-lines-cannot-be-lifted.md) a deletion of lines can be lifted as soon as its bytes are gone.
The parts of uploads are waited for too: see [operator-16](operator-16-drafts-keep-deleted-rows.md).

**Test.** lab/sim: `TestADeletedPasswordIsInNoObjectOnceItsDeletionIsLifted`. It replaces a marked test that asked for the same before the lift.

**Cost.** None.

**Why the selector stays until the lift.** In one history the lines with `hunter2` are deleted, and in the other those with `hunter3`. A node that starts with only the bucket must drop a retry of such a line in the one, and keep it in the other (P160, P161).
So the bucket must hold what tells the two apart, and any key to it. A hash would do for a plain filter, but not for a regular expression, and a short password could be guessed from it. What rules have recorded is other rows, which P161 spares.
