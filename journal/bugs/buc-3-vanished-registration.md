# BUC-3: a lane whose registration vanished early was left out of strong reads

Status: partly fixed

**How it showed.** An ingester's registrations were deleted before a checkpoint listed them. Its writes were acknowledged for minutes, and a new query node's strong reads had none of them.

**Cause.** Surveys find lanes only by their registrations, and nothing looked whether a lane had been taken in.

**Fix.** A writer registers a lane again while no checkpoint lists it, every 6 s or so. If the writer is dead, the sweeper registers a lane whose first slot it meets and that neither a checkpoint nor `lanes/` knows.

**Tests.** lab/sim: TestALaneWhoseRegistrationVanishedIsNotLeftOutOfReads, TestALaneWhoseRegistrationVanishedIsFoundAfterItsWriterDied.

**Cost.** A GET when the sweeper meets a new lane.

**What is left.** Until the lane is registered again, a strong read without a token can lack its writes: for some seconds with a live writer, and with a dead one until the sweeper's next listing, which on an idle store is up to ten minutes away.
To close that, every survey would have to list all of `commits/`. TestBugAStrongReadAtOnceSeesALaneWhoseRegistrationVanished shows it.
