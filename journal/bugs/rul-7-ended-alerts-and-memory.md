# RUL-7: while Alertmanager was down, one tenant's ended alerts took a node past its memory

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** 70 groups took a node of 1 GiB to 1,293 MiB.

**Cause.** Ends had a limit for each group, and none for the node.

**Fix.** Ends have a budget of their own, shared among tenants like the others, and restored states are charged to it. A rule that
would add to a full share owes its evaluations, so nothing is lost.

**Tests.** `TestEndedAlertsAreChargedToTheNodesMemory`, and `TestEndedAlertsStayWithinTheNodesMemory` in e2e.

**Cost.** On a node of up to 1 GiB a tenant's rules start to wait at 4 MiB of unsent ends.
