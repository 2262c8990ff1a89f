# keeper-4: an edit from a machine with a slow clock applies to the past

Status: open

**Found by** a model that tested wrong clocks.

**How it showed.** A group that was loaded by a clock 50 s behind paged for a cause that had ended 30 s before.

**Cause.** An edit has the time of whoever makes it, and is only ever taken back to the bucket's.

**Attempt.** An edit was dated by its shelf if it seemed over 10 s older. The marked test passed. But with a bucket an hour ahead of both the editor and the node, a new rule was not evaluated for that hour, and lost its alert.
The editor and the shelf have two clocks, and cannot tell which is wrong. The command needs no running node, so there may be no third. To ask one where there is was not tried.

**Test.** `TestBugASlowClockDoesNotBackdateAnEdit`.

**Cost.** None.
