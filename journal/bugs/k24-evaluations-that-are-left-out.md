# K24: an evaluation that is left out loses its alert

Status: fixed

**Found by** a review of what the manual and the journal admit.

**How it showed.** A group whose query took twice its interval sent 65 of 100 short alerts. Only a counter in its node's memory showed that.

**Cause.** The past is given up so that the present does not wait without end. A late group with `topk`, `info` or LogQL made one query after another, so it could never catch up.

**Attempt.** With nothing left out, the marked test passed. But the group of `TestAGroupThatIsSlowerThanItsIntervalStaysNearThePresent` was then 90 minutes behind, as all its pages would be.

**Fix.** A late group makes up to 8 such evaluations side by side, and that one now sends all 100. What is still left out, as when rules read their own group's series, is [written off](../saying-when-blind.md).

**Test.** `TestAGroupThatIsSlowerThanItsIntervalLosesNoAlert`, `TestAGroupThatCannotKeepUpSendsOrWritesOffEachAlert`.

**Cost.** A late group can hold 8 answers at once. This gains time only while cores are free, or queries wait for the bucket.
