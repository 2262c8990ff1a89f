# ALE-3: a rule that is edited during an outage loses the alerts of that outage

Status: open

**How it showed.** An alert's cause came and went while no node ran, or while the rule's queries were refused. Before the group had caught up, the rule got
another expression, or was moved to another group. The alert was never sent, and no metric moved. New labels did the same to a rule that owed evaluations.

**Cause.** A shelf has only the latest text of each file. Late evaluations use the new rule, and a removed rule makes none.

**Done so far.** What a removed rule still owed is counted as missed (`TestWhatARemovedRuleOwedIsCountedAsMissed`). That does not cover a new
expression, nor a group that is deleted while no node runs.

**Way out, not tried.** Keep a changed group's earlier text on the shelf until its state has passed the time of the change. That changes the shelf's format,
and needs a way to give up on an old rule whose query never works.

**Test.** `TestBugAnEditDuringAnOutageLosesNoAlert`. Meanwhile, let the groups catch up before editing them.
