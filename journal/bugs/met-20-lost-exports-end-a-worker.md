# MET-20: a worker whose exports were lost for over five minutes stopped counting at once

Status: fixed

**Found by** a model that tested senders and connectors. No release had it.

**How it showed.** It shared its labels with other workers. Their `sum` lacked it from its first missed turn, where a series of its own counts for five minutes.

**Cause.** A sender counted as alive only if it was back within the lookback.

**Fix.** If it is back within 15 minutes, which every query can see, only a newcomer that replaces nobody else ends it. Until it is back, it looks like one that [has ended](w26-a-colliding-sender-restarts.md).

**Test.** `TestAWorkerThatComesBackCountsForAWholeLookback`.

**Cost.** None.
