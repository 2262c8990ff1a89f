# keeper-4: an edit from a machine with a slow clock applies to the past

Status: open

**Found by** a model that tested wrong clocks.

**How it showed.** A group that was loaded by a clock 50 s behind paged for a cause that had ended 30 s before.

**Cause.** An edit has the time of whoever makes it, and is only ever taken back to the bucket's.

**Why it stays.** This is a choice, and no proof that it cannot be fixed. The editor and the shelf have two clocks, and cannot tell which is wrong. If the editor's is an hour behind, the edit must be dated by the bucket's. If the bucket's is an hour ahead, that would keep the new rules from being evaluated for an hour, since rules go by the nodes' clocks. The command needs no running node, so there may be no third clock. To ask one where there is was not tried.

**Test.** `TestBugASlowClockDoesNotBackdateAnEdit`.

**Cost.** None.
