# BUC-9: an open leader that could not read the policy stayed open, and so did all nodes if it was corrupt

Status: fixed

**Found by** whom was not recorded.

**How it showed.** The leader and an ingester were refused `access`, and authentication was turned on. A third node read it, and the two went on serving strangers.
And if `access` was corrupted within 10 s of turning authentication on, every node stayed open.

**Cause.** RES-3's fix sent the news only from the leader to the others, and looked at `guarded` only while `access` was absent.

**Fix.** Heartbeats carry the news too, and a leader that has shut passes it on. An open node that finds the policy damaged reads `guarded`, and lets nobody in if that is newer than its copy.

**Tests.** lab/sim: TestALeaderThatCannotReadThePolicyLearnsFromItsFollowersThatAuthenticationIsOn. internal/access: TestAPolicyThatIsCorruptBeforeANodeHasReadItLeavesNoNodeOpen. Both failed without the fix.

**Cost.** A new field in the heartbeat.
