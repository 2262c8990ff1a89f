# metrics-11: the increase of several workers' deltas is off by a third

Status: fixed

**Found by** a model that tested metrics.

**How it showed.** Three workers with equal resources exported 2 s apart, and `increase[1m]` was 12,207 for 18,000.

**Cause.** A worker's first delta in the window was taken to follow another worker's, within the leeway.

**Fix.** A delta that begins just where another ended, in the window or before it, follows no other. Deltas with a gap between them are not scaled at all.

**Test.** `TestTheIncreaseOfDeltasHasAllThatLieInItsWindow`.

**Cost.** Such series are read twice. [Five rules for several senders](../sender-rules.md) has the figures.
