# runbook-2: PailRulesFailing never fired for a slow group

Status: fixed

**Found by** a model that tested the runbook.

**How it showed.** A rule failed at every evaluation, 6 minutes apart, and the alert never left pending.

**Cause.** It went by the rate of a counter over 5 minutes.

**Fix.** It also goes by the new gauge `pail_rules_failing`.

**Test.** `TestAFailingRuleIsCountedBetweenItsEvaluations`.

**Cost.** One failure in a group with an interval of over 10 minutes fires it.
