# TAI-6: each live tail came to hold megabytes that were in no account

Status: limit

**Found by** whom was not recorded.

**How it showed.** A follower that had sent 32,768 groups held 1.1 MiB between its polls. That grows eightfold, so some hundred busy tails would take a node past its memory. No node was run until it died.

**Cause.** It remembered up to 262,144 groups, to leave out their retries. The shards have done that since blocks list their commits.

**Fix.** It remembers the last 256, and at most twice that.

**Test.** logql `TestAFollowerHoldsLittleHoweverManyLinesItHasSent`, which failed before the fix.

**Cost.** If a line is lost from the store and then written again, a tail may send it again, unless it is among those last groups. `Follow` still remembers as many as before, in the client.

**Tried against the fix.** Tails that remember no group at all went through kills, pauses, retries and merges with three new seeds, and sent each line once.

**Why no fix is possible** for the rest. A line that has expired or been lost, and is then written again, is sent again. In these two histories the tail resumes with the same cursor, and the store holds the same rows:

1. Commit 1 has `paid`. The tail sends it and stops. The line expires, and commit 2 is its retry.
2. Commit 1 has `sent`. The tail sends it and stops. The line expires, and commit 2 has `paid` for the first time.

The tail must leave `paid` out in the first and send it in the second. To tell them apart, either the store would keep a trace of every row past its retention, or a cursor would grow with every line.
`TestBugAResumedTailLeavesOutTheRetryOfALineThatHasExpired` in internal/logs shows it.
