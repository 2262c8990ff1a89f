# RUL-15: a node that was cut off sent an alert as firing long after its end

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** It did so every 5 minutes, though it knew that the group had moved.

**Cause.** It emptied its outbox only after it had read the store.

**Fix.** The outbox is emptied as the runner is dismissed. A node that never hears of the move still repeats its alerts every 5
minutes, since for all that it knows nobody else does.

**Tests.** `TestANodeThatLostItsGroupDoesNotReviveAnAlert`.

**Cost.** None.
