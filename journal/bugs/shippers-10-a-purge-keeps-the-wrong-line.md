# shippers-10: a purge keeps the wrong line of an older copy

Status: fixed

**Found by** a model that tested shippers and the fix of [lines-4](lines-4-a-deleted-line-comes-back.md).

**How it showed.** Two lines of one time and text differed in `arg_0` and `flags`, and were retried across the upgrade. One was deleted by `flags_2`, and its older copy still showed.

**Cause.** The purge matched the rows of two copies without any numbered name, the sender's own too, and kept the first of those that were then equal.

**Fix.** It also matches them by their places in the write, which all rows of one time have.

**Test.** `TestALineThatIsDeletedByAKeptAttributeLeavesItsOlderCopyToo` in internal/logs.

**Cost.** None.
