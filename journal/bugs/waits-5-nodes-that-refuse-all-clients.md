# waits-5: rules cannot tell whether all nodes refuse their clients, or only theirs

Status: partly fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** A node that alone could not read the credentials held its alerts and ends without limit, though another took every write. The second fix of [runbook-6](runbook-6-an-outage-of-puts-went-unnoticed.md) caused it.

**Cause.** It took its own refusals for an outage of the store.

**Fix.** It does so only if it is the only ingester.

**What is left.** If several all refuse, as when `access` is damaged for 5 minutes, alerts on absent rows page.

**Attempt.** That was the first fix, and it silenced true alerts. To ask the other nodes was not tried.

**Test.** `TestANodeThatAloneRefusesClientsHoldsNoAlertUp`, and `TestBugNodesThatAllRefuseWritesStartNoAlertForThem` for the rest.

**Cost.** None.
