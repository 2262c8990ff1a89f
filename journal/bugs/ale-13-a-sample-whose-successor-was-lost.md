# ALE-13: after a repair, a replay can fire for a sample that no evaluation saw

Status: open

**How it shows.** A series passes its threshold between two evaluations, and is back by the next. A repair gives up the later sample. For up to 6 hours a replay of a rule like `heat > 5` then fires for the earlier one, which now stands for 5 minutes.

**Why it stays.** The rows are just what they would be had that sample come late, and then the alert must fire. Ending these replays at a repair was tried, and dropped the alerts of late rows (RUL-9).
A page for a value that really was over the threshold is the lesser harm. Keeping the times and keys of each loss in the catalog would narrow it to the replays that touch one, but not decide those.

**Test.** internal/rules: TestBugAReplayDoesNotFireForASampleWhoseSuccessorARepairGaveUp.

**Meanwhile.** After `pail repair` has given rows up, check such an alert against the times that it listed. A rule with `for` is not affected.
