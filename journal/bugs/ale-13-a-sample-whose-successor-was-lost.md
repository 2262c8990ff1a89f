# ALE-13: after a repair, a replay can fire for a sample that no evaluation saw

Status: limit

**Why it is a limit.** [Pages come at least once](../saying-when-blind.md), so the behaviour stays.

**What is left.** The false page is only marked. `TestBugAReplayDoesNotFireForASampleWhoseSuccessorARepairGaveUp` shows it. No fix is possible while blocks do not say when a row came, as the two histories below show.

**What was done.** It is a stated policy: such an alert pages, with the annotation `pail_doubt`. Test: `TestASampleWhoseSuccessorARepairGaveUpPagesMarked`. The rest of this page is about the engine of b2bf69e.

**Found by** whom was not recorded.

**How it shows.** A series passes its threshold between two evaluations, and is back by the next. A repair gives up the later sample. For up to 6 hours a replay of a rule like `heat > 5` then fires for the earlier one, which now stands for 5 minutes.

**Why it stays.** The rows are just what they would be had that sample come late, and then the alert must fire. Ending these replays at a repair was tried, and dropped the alerts of late rows (RUL-9).
A page for a value that really was over the threshold is the lesser harm.

**Why no fix is possible.** Take two histories. In one the peak is on time, and the lost block has the sample after it. In the other the peak arrives just before the repair, and the lost block has another series of the same times and keys.
No evaluation or replay has seen an alert in either, so the rows, states, `ALERTS` and list of losses are the same. Blocks do not say when a row came, and only the lost block could say what it held.
The first must not page and the second must (`TestALateSampleThatCameJustBeforeARepairTripsItsAlert`). Every false page of this kind comes from a replay that touches a loss, so ending only those replays
removes it, but loses the second history's alert as well.

**Test.** internal/rules: TestBugAReplayDoesNotFireForASampleWhoseSuccessorARepairGaveUp.

**Meanwhile.** After `pail repair` has given rows up, check such an alert against the times that it listed. A rule with `for` is not affected.
