# K24: an evaluation that is left out loses its alert

Status: open

**Found by** a review of what the manual and the journal admit.

**How it showed.** A group whose query took twice its interval sent 65 of 100 short alerts. The manual lists [the other cases](../../docs/rules.md#limits). All are counted.

**Cause.** The past is given up so that the present does not wait without end.

**Fix.** None was tried. A group that needs more time than passes must either leave evaluations out or fall behind for good.

**Test.** `TestBugAGroupThatIsSlowerThanItsIntervalLosesNoAlert`.

**Cost.** None.
