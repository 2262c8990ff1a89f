# alerts-8: a late row fired nothing in the time that a move to a shorter offset had skipped

Status: fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** A cause of 22 s in that time came 15 s after the move, and did not page.

**Cause.** A bridge was taken to begin at the edit less its offset, which is where it ends. So its replays had no rows.

**Fix.** It begins where the old group stopped.

**Test.** `TestALateRowFiresForTheTimeThatAMoveToAShorterOffsetSkipped`.

**Cost.** None.
