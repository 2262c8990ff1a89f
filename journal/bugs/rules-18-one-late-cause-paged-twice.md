# rules-18: one unbroken late cause paged twice

Status: fixed

**Found by** a model that tested rules and alerts.

**How it showed.** A cause of 33 minutes came in one write. One replay paged for its end, and the next for its beginning.

**Cause.** A replay followed an episode only 6 minutes back, so the ledger lacked the rest.

**Fix.** It follows a new episode back to its beginning, 10 minutes at a time.

**Test.** `TestOneLongLateCausePagesOnce`.

**Cost.** A range query for each 10 minutes of a late episode, once.
