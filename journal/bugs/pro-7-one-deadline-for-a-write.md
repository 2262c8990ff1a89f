# PRO-7: a keyed log write without timestamps was refused only after the client's 20 s

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** 503 after 21 and 22 s, while a slow bucket went down.

**Cause.** The write waited up to 10 s for its stamp, and only then did the writer's 15 s begin.

**Fix.** `Node.Write` has one deadline for all that waits for the bucket.

**Test.** lab/sim `TestAWriteThatWaitsForItsStampAndThenForItsCommitIsRefusedInTime`.

**Cost.** Such a write has less time for its commit if its stamp was slow.
