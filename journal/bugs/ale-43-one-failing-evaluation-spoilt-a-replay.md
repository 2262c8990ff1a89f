# ALE-43: one evaluation that failed lost the late alerts of the minutes around it

Status: fixed

**Found by** a tester of the rules, on real processes.

**How it showed.** A late row paged nobody, and its rule showed `ok`, if two evaluations a minute earlier had failed: for two `info` series that overlapped, or for a line that was not JSON.
So it was under `limit: 2` if two other alerts had fired before it, one after the other.

**Cause.** A replay is one range query, which fails if any step does, and each later round met the same step. And the group's limit for one evaluation was applied to the series of all of them.

**Fix.** A query that fails for its rows is asked again in halves, until only the evaluations that fail are left out, and the limit holds for each (`rules/steps.go`). Those are counted as missed replays.
As when they were first made, they do not restart an alert's `for`, and do not end a recorded series.

**Tests.** `TestAnEvaluationThatFailsHidesNoLateAlertOfAnother`, all of whose cases failed before. `TestReplaysAloneFireNothingThoughEvaluationsFail`, also run with 30 seeds, and `TestManyEvaluationsThatFailDoNotHoldUpLaterReplays` guard the fix.

**Cost.** In each round, about two more queries for each evaluation that fails, and some to find it. That gets half of the replay's time, and what is still undecided then is counted as missed too, or the round would never get further.
The `ALERTS` of a rule that failed are not made again, so replays that read them are still counted as missed. Both are part of RUL-9.
