# TAI-10: after the whole bucket was restored, a live tail with a cursor of c82c954 skipped lines in silence

Status: partly fixed

**Found by** a run of the simulator.

**How it showed.** In the simulator, a tail read three lines, and their lane was retired. Its cursor was cut down to what c82c954 gives. The bucket was put back as it had been before the lines, and new ones were written.
The tail lacked those and gave no error, whether it went on at once, after a repair, or after 34 changes of leader.

**Cause.** Such a cursor is an epoch, and the commits of lanes that are not retired. It has no checkpoint and no [anchor](tai-9-a-cursor-from-before-a-restore.md), and a restored store counts its epochs a second time.

**Fix.** It gets the error of a gap if its epoch is past the stored checkpoint's, or before the floor, which a repair and each retired lane move. c82c954 itself refuses the latter.

**Tests.** In lab/sim, the three cases of `TestALiveTailOfAnOlderBuildSkipsNoLineInSilenceAfterARestore` failed without the fix. `TestALiveTailOfAnOlderBuildGoesOn` holds the other side.
With real nodes, tails that began at c82c954 went through a rolling upgrade with each of 145 lines once.

**Cost.** A tail with such a cursor closes if it is away while a lane retires, as it did before the upgrade.

**What is left.** The restored store has passed the cursor's epoch, has retired no lane that closed since, and has every commit that the cursor names.
A tail of the restored store could have the very same cursor, so nothing tells them apart. To refuse both would end every tail at every upgrade.
`TestBugALiveTailOfAnOlderBuildSkipsNoLineInSilenceOnceARestoredStoreHasCaughtUp` fails so. A tail has a new cursor after its first poll at a new node.

**Meanwhile.** After a restore, do not resume tails that last ran at c82c954.
