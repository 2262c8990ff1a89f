# BUC-14: strong reads lack a new lane for a while if something deletes both its registrations

Status: limit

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

**What that left.** A lane that the node which makes the proof has not heard of, as when its writer was cut off from all others, and died. A node that starts later samples at most 8,000 slots, so on a large store it may miss the lane too.

**Why more copies do not help.** Nobody can tell that a new object has been deleted, however many there were.
To acknowledge nothing until a checkpoint lists the lane would break the promise that writes go on while no checkpoint is written.

**A try that failed.** Each survey also listed `commits/`, and took in every lane that had a first slot but no registration. The marked test of the time then passed.
But on a store that was slow for all, none of 600 strong reads was answered, where TestSlowSurveysDoNotMultiplyTheRequestsForProofs asks for over 200.
And TestStrongReadsShareTheirBucketRequests counted 135 requests, against 94 before and a limit of 120. To list both folders at once would save time, but no request.
That listing also grows without end, since every lane that ever closed keeps its fence. Strong reads would in time be refused on a healthy store, which is worse. So it was undone.

**Fix: the roll.** One object that always exists, `lanesnew`, names the lanes that took a write before their writer had seen them in a checkpoint. The writer adds its lane by If-Match, beside its first upload.
Surveys see the object's ETag in the listing that they make anyway, and read it only when that has changed. If it is missing or corrupt they list all slots instead, and the leader stores it anew. So its loss costs time, and no answer.
A lane leaves the roll once a checkpoint lists it. A survey that began before that checkpoint would then miss it, so it now probes every lane that the checkpoint has gained meanwhile. `spec/` has both rules.

**Not built: all registrations in a fixed set of objects.** Each of a fleet's 500 or so lanes would contend for them at once when it starts, and again whenever a slow bucket has lanes replaced.
Only a few flushers write on a new lane at once, so one object is enough for the roll.

**Tests.** lab/sim: TestARunningNodeSeesAtOnceADeadWritersLaneThatNobodyHasHeardOf, which was the marked test, also with the roll deleted or corrupt. TestWritesGoOnThoughTheRollCannotBeStored.

**Cost.** A get and a put beside the first upload of such a lane, and a get on each node that surveys. On a directory, each survey reads the roll.
With 40 real ingesters that started at once with `--flush-alone`, on the `s3` profile and four crowded cores, the median first write took 2.6 s where b2bf69e's took 0.9 s, and the run made 2,036 puts against 1,264.
That was one run each, and the second writes took 1.3 and 0.4 s, so some of the gap is the machine's.

**Limit.** Writes must go on whatever becomes of one object, so a writer gives the roll up after 2 s. The old gap is open only if no checkpoint lists the lane in that time either.

**What is left.** In that gap a strong read still gets 200 without acknowledged writes. `TestBugAStrongReadSeesALaneThatReachedNeitherTheRollNorACheckpoint` in lab/sim shows it.

**Attempt.** The writer did not give the roll up: it acknowledged nothing until the roll or a checkpoint had its lane. That closes the gap, but the marked test then gets no write acknowledged in two minutes, and `TestWritesGoOnThoughTheRollCannotBeStored` fails.
So a store whose checkpoint cannot be replaced would stop taking writes, against P68, whenever the roll is stuck or contended too. That is likelier than the four faults which this bug needs at once, so it was undone.
