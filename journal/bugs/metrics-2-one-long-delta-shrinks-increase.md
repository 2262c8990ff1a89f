# metrics-2, reports-1: one long delta shrinks the increase of all the others

Status: fixed

**Found by** a model that tested metrics, and one that read other projects' reports.

**How it showed.** After a sender was frozen for an hour, `increase[5m]` was 224 where the deltas inside the window added up to 2,800. The only delta of a job gave 167 for 100.

**Cause.** Every delta of a process was scaled by the window over the time that they covered.

**Fix.** Time that was covered too much is taken from the first delta alone. Deltas are scaled up only if another came before them. Starts that are fixed are recognized with the deltas before the range, and for several processes at once.
A delta that is longer than the window counts by its share of the time. A lone 7 over an idle hour looks just like the point of a sender that exports hourly, whose rate would be twelve times too high if it counted whole.

**Test.** `TestTheIncreaseOfDeltasHasAllThatLieInItsWindow` and `TestTheOnlyDeltaOfAJobIsNotScaledUp`.

**Cost.** Such series are read twice. [Five rules for several senders](../sender-rules.md) has the figures.
