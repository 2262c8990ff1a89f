# ALE-10: an alert paged twice, once by a replay

Status: fixed

**Found by** whom was not recorded.

**How it showed.** A replay fired an alert, and minutes after it had ended, the commit of a rival that had seen it on time landed. Or a repair gave up the `ALERTS` of an alert, and the next replay took it for late.

**Cause.** A state forgets an alert 5 minutes after its end, and a replay knew of earlier ones only by `ALERTS`.

**Fix.** Both now look at the group's earlier states, which its news points to (`rules/twice.go`). A rival's alert is not adopted if looking back has since fired one with its labels.
A replay that reaches back before a repair leaves out what the states show to have fired.
A second page is better than none, so an alert is sent if the search finds nothing, or has failed for 10 minutes. That is so too if a repair gave up the states as well, since nothing then says that it paged (ALE-16).

**Tests.** `TestARivalsLateCommitDoesNotPageForWhatAReplayHasFired`, `TestAnAlertWhoseSeriesARepairGaveUpDoesNotPageAgain`. All their cases failed before.

**Cost.** One more optional field in a state, and those reads, only in these two cases.
