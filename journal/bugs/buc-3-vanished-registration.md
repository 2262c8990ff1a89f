# BUC-3: a lane whose registration vanished early was left out of strong reads

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** An ingester's registrations were deleted before a checkpoint listed them. Its writes were acknowledged for minutes, and a new query node's strong reads had none of them.

**Cause.** Surveys find lanes only by their registrations, and nothing looked whether a lane had been taken in.

**Fix.** A lane is registered twice, in `lanes/` and in `lanes2/`, before its first commit, and a survey lists both with one request, by the prefix `lanes`. So no proof depends on one object, or on one folder.
In case both vanish, a writer registers a lane again while no checkpoint lists it, every 6 s or so. If the writer is dead, the sweeper registers a lane whose first slot it meets and that nothing else knows.

**Tests.** lab/sim/vanished_test.go. TestAStrongReadAtOnceSeesALaneWhoseRegistrationVanished and TestReadsAreAnsweredInFullWithoutEitherFolderOfRegistrations fail with a single registration.

With real binaries, a leader of 6aee70d or c82c954 beside a newer ingester, and the reverse, read every write, and so did a newer node afterwards, also without `lanes2/`.
Without `lanes/`, where the older build's lanes have their only copy, reads were refused until a repair.

**Cost.** A survey's listing has twice the entries, and so takes a second page from 500 lanes on. Opening a lane takes two puts at once, and leaves one more object. A GET when the sweeper meets a new lane.
Earlier builds ignore `lanes2/`, and their lanes have no second copy, so `pail fsck` reports a missing one only from format 4 on.

**Limit.** If both copies vanish in the 2 s before a checkpoint lists the lane, a strong read without a token can lack its writes until it is registered again (BUC-14).

**Tries that failed.** Registering again was the only fix at first. It left some seconds with a live writer, and up to ten minutes with a dead one.
A LIST of its own for the second folder made strong reads cost half as much again, which TestStrongReadsShareTheirBucketRequests refused. Putting the copies one after the other lost buffered writes in a drain on a slow store.
So a kill may leave either alone, and `pail fsck` allows that of a lane without records.
To acknowledge nothing until a checkpoint lists the lane was not tried: writes must go on while no checkpoint is written.
