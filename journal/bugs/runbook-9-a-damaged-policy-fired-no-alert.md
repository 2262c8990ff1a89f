# runbook-9: a damaged `access` fired no alert until every request was refused

Status: fixed

**Found by** a model that followed the runbook with a real Prometheus.

**How it showed.** One byte of `access` was flipped. For the 5 minutes in which putting it back would have cost nothing, no shipped alert was even pending. Then the alerts said to start or replace nodes.

**Cause.** A node only logged that it could not read the policy.

**Fix.** It exports `pail_access_age_seconds`, and PailAccessStale fires after 2 minutes. The same run showed rules that paged for the rows which were then refused. That belongs with [runbook-6](runbook-6-an-outage-of-puts-went-unnoticed.md).

**Test.** deploy: `TestGaugesShowThatNoNodeCompacts` follows the gauge.

**Cost.** One more alert fires in an outage of the bucket.
