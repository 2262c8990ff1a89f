# RUL-16: a wrong clock silenced alerts

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A group loaded from a fast machine was not evaluated for hours. A slow node sent alerts that had expired. A
node 25 s ahead missed lines.

**Cause.** All three went by the machine's clock.

**Fix.** A shelf's times are pulled back to when the bucket stored it. Alerts expire by whichever of the node's and the bucket's
clocks is further on. Evaluations run at most 3 s ahead of the bucket's clock, which is now told from the checkpoint that was seen
soonest. `TestAFastClockDoesNotEvaluateTheFuture` allowed 30 s, and now allows 3.

**Tests.** `TestAGroupLoadedFromAFastClockIsEvaluated`, `TestASlowClockSendsNoAlertThatHasExpired`, `TestAFastClockMissesNoLine`.

**Cost.** If the bucket's clock is over 3 s behind, evaluations are that much later.
