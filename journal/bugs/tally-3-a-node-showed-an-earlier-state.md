# tally-3: a node showed an alert as pending for an interval after it had paged

Status: fixed

**Found by** a model that checked clients' records against the promises.

**How it showed.** A late sample made a pending alert fire. A node that had listed the rules just before still showed `pending` 40 s later, and another `firing`.

**Cause.** A node kept a state that it had read until the group's next evaluation was due. Replays and receipts are committed between evaluations.

**Fix.** Each list reads the state of every group that has an alerting rule.

**Test.** `TestANodeShowsWhatAReplayHasCommittedSinceItLastLooked`.

**Cost.** A list that is repeated within an interval takes about as long as the first.
