# waits-5: rules cannot tell whether all nodes refuse their clients, or only theirs

Status: fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** A node that alone could not read the credentials held its alerts and ends without limit, though another took every write. The second fix of [runbook-6](runbook-6-an-outage-of-puts-went-unnoticed.md) caused it.

**Cause.** It took its own refusals for an outage of the store.

**Fix.** It asks the other ingesters at each poll, and it is an outage only if all of them say that they refuse too. One that is silent, or of 872a33df, counts as taking writes.

**Test.** `TestANodeThatAloneRefusesClientsHoldsNoAlertUp` and `TestNodesThatAllRefuseWritesStartNoAlertForThem`.

**Cost.** A node's vitals have one more field. If all refuse for over 6 minutes, alerts on absent rows page, [with `pail_doubt`](waits-6-a-quick-flap-silences-a-slow-group.md). A query node that can still read the credentials does not ask, and so does not wait.
