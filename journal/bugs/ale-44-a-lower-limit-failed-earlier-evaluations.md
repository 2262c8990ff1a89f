# ALE-44: a `limit` that was lowered after a storm made replays page for causes that never lasted their `for`

Status: fixed

**Found by** a tester of the fixes, on real processes. The fix of ALE-43 caused it.

**How it showed.** Five jobs were down for 75 s, and another for 15 s at either end of that. The group was then given `limit: 3`, and 94 s later that job paged under `for: 1m`.

**Cause.** A replay applied the present limit to evaluations that had worked under another. They counted as failed, and a failed evaluation is no gap in a cause.

**Fix.** In a replay or an audit, an evaluation fails for its series only if no text of its group since its time allows that many (`rules/steps.go`).

**Test.** `TestALimitThatIsLoweredFailsNoEarlierEvaluation`, all of whose cases failed before.

**Cost.** None. As before, a limit that is raised lets replays send the alerts that it had held back. The lower one counts from the edit, also for the few seconds until a node hears of that.
