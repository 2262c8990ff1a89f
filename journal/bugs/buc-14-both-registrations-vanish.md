# BUC-14: strong reads lack a new lane for a while if something deletes both its registrations

Status: open

**How it shows.** Both copies are deleted in the 2 s before a checkpoint lists the lane. A strong read without a token gets 200 without its writes, until the writer registers it again, some 6 s later, or the sweeper does, in up to ten minutes. Nothing is lost.

**Why no fix is complete.** A survey can find a lane only by an object that it lists. BUC-3 made that two objects, and any number can be deleted. If the lane's records go too, this is BUC-13.
To acknowledge nothing until a checkpoint lists the lane would break the promise that writes go on while no checkpoint is written.

**A try that failed.** Each survey also listed `commits/`, and took in every lane that had a first slot but no registration. The test below then passed.
But on a store that was slow for all, none of 600 strong reads was answered, where TestSlowSurveysDoNotMultiplyTheRequestsForProofs asks for over 200.
And TestStrongReadsShareTheirBucketRequests counted 135 requests, against 94 before and a limit of 120. To list both folders at once would save time, but no request.
That listing also grows without end, since every lane that ever closed keeps its fence. Strong reads would in time be refused on a healthy store, which is worse. So it was undone.

**Not tried.** To take in a lane that a writer names in its answer to a survey, though no listing shows it. That helps only while the writer lives and is asked for another of its lanes.

**Test.** lab/sim: TestBugAStrongReadAtOnceSeesALaneWhoseRegistrationsBothVanished.

**Meanwhile.** Let nothing else delete in the bucket, and read with tokens.
