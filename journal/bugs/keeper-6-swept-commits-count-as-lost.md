# keeper-6: after a recent backup is copied over the bucket, repair takes swept commits for lost

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** Repair ran for over five minutes and gave commits up one by one, while reads got 500. No row was lost.

**Cause.** The backup brought a lane's old slots back, behind a gap that the sweeper had made. Repair took the gap for swept only if it was longer than what was left of the lane.

**Fix.** That guess is gone. A slot that lacks both its record and its segments was swept, unless a recent checkpoint needs it. The commits before it become holes, which the nodes fill at once.

**Test.** lab/sim: `TestRepairTakesNoSweptCommitForLostBehindThoseOfARecentBackup`.

**Cost.** Without a recent checkpoint, a commit that was deleted whole is not named. The plan then says that it cannot list such losses.
