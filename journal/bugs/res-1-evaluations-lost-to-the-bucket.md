# RES-1: an alert was lost if its query waited 2 minutes for the bucket, or met a block that was later put back

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** The rule was `ok` again afterwards, and never fired.

**Cause.** Only a retryable error made an evaluation owed. The time limit was `OverLimit`, and a missing block is `Damaged`.

**Fix.** The time limit is retryable unless the query spent it computing (REA-2). An evaluation that meets damage is owed. So that
an object which is gone for good cannot silence the present, the evaluation is left out and counted after 15 minutes, if the
present does not need that object.

**Tests.** `TestAQueryThatWaitedForTheBucketLosesNoAlert` in lab/sim, `TestABlockThatIsPutBackLosesNoAlert`.

**Cost.** Damage in the past can delay a rule's present alerts by 15 minutes.
