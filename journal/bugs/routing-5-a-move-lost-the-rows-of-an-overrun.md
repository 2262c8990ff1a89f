# routing-5: a rule that moved lost the rows of an evaluation that its new group had made without it

Status: fixed

**Found by** `TestNoSpanIsMissedWhileARuleMovesAndItsAlertmanagerChanges`, in 1 of its first 80 seeds. It needs no fault and no change of Alertmanager, and it happens in LogQL too.

**Cause.** A node goes on with a group's old text until its next poll, for up to 5 s. If the new group's time fell in those seconds, it passed that time without the rule, and the old group had the rule only up to the edit.
So up to 5 s of rows fell between two windows, if the rule's range was its interval, as it always is in TraceQL. Nothing was written off, and replays keep to the text that was really used.
The oracle does not see this, since it does not judge which evaluations are made in worlds whose edits race.

**Fix.** When a pass notes an overrun, each alerting rule that has moved in owes the evaluations of it (`pass.oweOverrun`). It does not owe rows that it has had in its old group.

**A wrong guess.** At first replays used the new text for those evaluations too. A rule of the same group that reads the moved one's `ALERTS` had used the old text, so their replays waited for each other, and `replay_failed` paged. Seed 92000030 of `drawLeaps` showed that, with edits that race, and `TestARuleThatMakesUpAnOverrunFailsNoReplayOfItsReader` does now.

**Cost.** Such an evaluation is made at the group's next pass, so its page can be an interval late. If the same edit has raised the group's `query_offset`, it can be made before that has passed.
It is not replayed, so a late row of just those seconds is still missed. A recording rule that moves still misses that one sample. A rule that is new begins after the overrun, as before.

**Test.** `TestARuleThatMovesMissesNoRowThatItsNewGroupHasOverrun` failed before, for 2 of the 10 seconds of an interval.

**Seen beside it.** [routing-7](routing-7-a-removed-rules-last-sample.md) and [routing-8](routing-8-a-renamed-group-overwrites-a-sample.md), which are both older than this fix.
