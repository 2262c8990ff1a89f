# BUC-14: strong reads lack a new lane for a while if something deletes both its registrations

Status: partly fixed

**Found by** whom was not recorded.

**How it shows.** Both copies are deleted in the 2 s before a checkpoint lists the lane. A strong read without a token got 200 without its writes, until the writer registered it again, some 6 s later, or the sweeper did, in up to ten minutes. Nothing is lost.

**Fix.** A survey also takes in the lanes that its node has heard of, though no listing shows them: from a writer's answer or heartbeat, from a settled commit, or from the slots that a node samples when it starts.
It tells their kind from their first record. The leader registers them again at once, and no checkpoint lists them before that.
lab/sim: TestAStrongReadAtOnceSeesALaneWhoseRegistrationsBothVanished (which was the marked test), TestStrongReadsSeeTheLaneOfALiveWriterWhoseRegistrationsBothVanished and TestADeadWritersLaneThatTheLeaderHasHeardOfIsRegisteredAgainBeforeASweep all failed without it.

**What broke that fix.** A leader that had read the lane's registration before it vanished did not register it again. It also fenced such a lane, though no checkpoint listed it.
After a restore, that put a fence behind slots which the copy lacked, and no node could start until a repair. Now a silent lane is registered again in any case, and fenced only after that.
TestADeadWritersLaneIsRegisteredAgainThoughTheLeaderHadListedItOnce and TestALaneThatARestoreHasUndoneGetsNoFence failed without that. It costs one read if a new lane is heard of before it is listed, and its writer does not answer.
A query node that was frozen while ten writers came, died and were retired then answered strong reads in full, and read no slot or registration for them.

**Cost.** No request on a sound store, but that a new lane's registration may be read one survey earlier. Three reads a survey for each such lane, until it is registered. No format changed.

**What is left.** A lane that the node which makes the proof has not heard of, as when its writer was cut off from all others, and died. A node that starts later samples at most 8,000 slots, so on a large store it may miss the lane too.

**Why no fix is complete.** A survey can find a lane only by an object that it lists. BUC-3 made that two objects, and any number can be deleted. If the lane's records go too, this is BUC-13.
To acknowledge nothing until a checkpoint lists the lane would break the promise that writes go on while no checkpoint is written.

**A try that failed.** Each survey also listed `commits/`, and took in every lane that had a first slot but no registration. The marked test of the time then passed.
But on a store that was slow for all, none of 600 strong reads was answered, where TestSlowSurveysDoNotMultiplyTheRequestsForProofs asks for over 200.
And TestStrongReadsShareTheirBucketRequests counted 135 requests, against 94 before and a limit of 120. To list both folders at once would save time, but no request.
That listing also grows without end, since every lane that ever closed keeps its fence. Strong reads would in time be refused on a healthy store, which is worse. So it was undone.

**Test of what is left.** lab/sim: TestBugARunningNodeSeesAtOnceADeadWritersLaneThatNobodyHasHeardOf.

**Meanwhile.** Let nothing else delete in the bucket, and read with tokens.
