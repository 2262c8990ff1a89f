# K24: an evaluation that is left out loses its alert

Status: open

**Found by** a review of what the manual and the journal admit.

**How it showed.** A group whose query took twice its interval sent 65 of 100 short alerts. The manual lists [the other cases](../../docs/rules.md#limits). All are counted.

**Cause.** The past is given up so that the present does not wait without end.

**Attempt.** With nothing left out, the marked test passed. But the group of `TestAGroupThatIsSlowerThanItsIntervalStaysNearThePresent` was then 90 minutes behind, as all its pages would be.

**Why no fix is possible.** A group that needs more time than passes must either leave evaluations out or fall behind without bound, until their rows have expired.

**Test.** `TestBugAGroupThatIsSlowerThanItsIntervalLosesNoAlert`.

**Cost.** None.
