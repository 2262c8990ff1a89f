# rules-12: a late alert had the value of another time

Status: fixed

**Found by** a model that tested rules and alerts.

**How it showed.** The page said 101, from a blip before the cause of 9,000.

**Cause.** A replay expanded a series' templates once.

**Fix.** It expands them again when the alert fires.

**Test.** `TestALateAlertHasTheValueThatFiredIt`.

**Cost.** One more expansion for each episode.
