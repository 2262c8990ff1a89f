# K32: deleted content stays in a deletion's selector, and in what rules made of it

Status: limit

**Found by** a reading of the journal and the manual.

**How it showed.** A password that a line filter names is in the checkpoint after `--wait`.

**Cause.** A deletion stands, so that it covers retries, and needs its selector for that.

**Fix.** The parts of uploads are now waited for: see [operator-16](operator-16-drafts-keep-deleted-rows.md).

**Test.** `TestBugADeletedPasswordIsInNoObject` is marked.

**Cost.** None.

**What is left.** The selector stays until the lift. Recorded series and alerts' state must be deleted by themselves.

**Why no fix is possible.** In one history the lines with `hunter2` are deleted, and in the other those with `hunter3`. A node that starts with only the bucket must drop a retry of such a line in the one, and keep it in the other (P160, P161).
So the bucket must hold what tells the two apart, and any key to it. A hash would do for a plain filter, but not for a regular expression, and a short password could be guessed from it. What rules have recorded is other rows, which P161 spares.
