# rules-14: a new slow group stopped every rule that read its metric

Status: fixed

**Found by** a model that tested rules and alerts.

**How it showed.** An alert of 2 s paged after 646 s.

**Cause.** A source was dated by when any rule of its name was first loaded, so readers waited for a time from before its group.

**Fix.** It is dated no earlier than its group.

**Test.** `TestNoRuleWaitsForATimeBeforeItsSourcesGroupWasLoaded`.

**Cost.** None.
