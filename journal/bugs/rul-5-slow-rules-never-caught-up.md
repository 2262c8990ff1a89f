# RUL-5: a rule with a slow query never got back to the present

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A rule whose query took 3 s still owed evaluations three hours after a refusal. A group that was slower than
its interval fell further behind for ever.

**Cause.** Owed evaluations got 2 s in each interval. Nothing was left out until it was 6 hours late.

**Fix.** Owed evaluations are made one pass after another, with no wait for the next that is due. A rule that has lost 5 minutes
by being slower than its interval leaves out twice as many evaluations as would hold its ground. It shows as failing, and they are
counted as missed. One stall adds at most a minute to what it has lost.

**Tests.** `TestARefusedRuleWithASlowQueryCatchesUp`, `TestAGroupThatIsSlowerThanItsIntervalStaysNearThePresent`.

`TestOnlyAGroupThatStaysTooSlowLeavesEvaluationsOut` accounts for every evaluation.

**Cost.** A group that stays slower than its interval can miss an alert that holds for only a few evaluations.
