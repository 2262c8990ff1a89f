# ALE-24: a replay paged falsely for `info()` on a recorded `target_info`

Status: open

**How it showed.** With every row on time, an alert began at another time with replays than without. A rule that comes before the one that records `target_info` fired where it never should.

**Cause.** The selector that `info` implies was not among a rule's reads. So a replay saw the stored sample of its own time, which the evaluation had not.

**Way out.** To count that selector among the reads.

**Test.** internal/rules: TestBugReplaysAloneFireNothingForInfoOnARecordedSeries.

**Meanwhile.** Join `target_info` by name.
