# ALE-5: a group whose rules read each other fell behind while commits were slow, and left evaluations out

Status: fixed

**Found by** the outside check of the promises, with seeds 10 and 301, and later 15.

**How it showed.** On the hostile store, a group of 3 s with a chain of four rules was 5 minutes behind after 10 minutes of faults, with cores to spare.
On the made-up clock, with an interval of 1 s and commits of 2 s, it left out 1,620 evaluations and lost an alert.

**Cause.** A rule sees what an earlier one has recorded only after a commit, so each evaluation needed one for each link of the chain.

**Fix.** A group that is behind postpones such a rule, lets the rules before it run ahead, commits their samples once, and then makes all that it postponed (`rules/layers.go`).
A group in which a rule reads itself or a later one goes on as before, since running ahead would change what that rule sees.

**Tests.** `TestAChainOfRulesKeepsUpThoughACommitTakesLongerThanItsInterval`, which fails without the fix, `TestARuleThatReadsALaterOneSeesItsResultOfTheTimeBefore`,
and the random tests, whose files have such chains.

**Cost.** None that was seen.

**Tried against it.** A chain of five rules, 5 minutes behind, was killed just before and just after each of its first six commits. Its samples and alerts
were those of a run with no fault (`TestAChainThatIsKilledBetweenItsCommitsRecordsTheSame`).
