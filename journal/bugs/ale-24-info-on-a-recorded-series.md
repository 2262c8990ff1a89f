# ALE-24: a replay paged falsely for `info()` on a recorded `target_info`

Status: fixed

**Found by** whom was not recorded.

**How it showed.** With every row on time, an alert began at another time with replays than without. A rule that comes before the one that records `target_info` fired where it never should.

**Cause.** The selector that `info` implies was not among a rule's reads. So a replay saw the stored sample of its own time, which the evaluation had not.

**Fix.** It is now one of them. The rule waits for that series, and replays make it again, as for any other.

**Tests.** "info before" in `TestReplaysAloneFireNothingForWhatRulesReadOfEachOther`, which failed before.

**Cost.** As for any rule that reads a recorded series. If clients write `target_info` too, its replays are counted as missed.
