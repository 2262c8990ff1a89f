# ALE-6: a state that had lost one of its lines stopped its group for good

Status: fixed

**Found by** whom was not recorded.

**How it showed.** A large state is several lines, a block may end between them, and a repair may give up one of the blocks. With such a state
written by hand, no node evaluated the group again.

**Cause.** What was left could not be read, and was taken for a newer version's state. With a middle line gone, it could also be read as another state.

**Fix.** A state whose lines are not all there is passed over. The group goes on from the latest whole one, and makes the evaluations since then again.

**Test.** `TestAStateThatHasLostALineDoesNotStopItsGroup`, which failed before the fix. It writes the lines itself, and runs no flush or repair.

**Cost.** None.
