# runbook-5: after an outage, a pending alert kept its timer through a false evaluation

Status: fixed

**Found by** a model that tested the runbook.

**How it showed.** An alert that was never true for its `for` paged, when another alert of its rule fired at the evaluation between. The second fix of [rules-5](rules-5-an-outage-paged-for-rows-on-their-way.md) caused it.

**Cause.** The rule went on for the alert that fired, and kept those that it no longer found.

**Fix.** The rule waits, and only the alert that fires goes on.

**Test.** `TestACatchUpKeepsNoTimerThroughAFalseEvaluation`.

**Cost.** While it waits, a rule with a new alert reads ahead for up to 2 s at each try.
