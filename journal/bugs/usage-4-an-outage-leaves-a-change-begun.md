# usage-4: a short outage left a deletion's event `begun` for good

Status: fixed

**Found by** a model that tested usage and events, before any release.

**How it showed.** Three real nodes took deletions and edits of rules while the bucket was down twice, for 8 s and for 24 s. Three of the 26 deletions that got 200 were still `begun` afterwards, though no process had been killed.

**Cause.** A node tried for 5 s to store an outcome, and then gave it up.

**Fix.** It keeps such outcomes, and stores them with its usage (`activity/stored.go`).

**Test.** `TestAChangeGetsItsOutcomeOnceTheBucketIsBack`.
