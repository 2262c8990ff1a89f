# tools-13: a lost checkpoint ends every live tail, though there is no gap

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** `catalog/current` was deleted under a running node, and repaired 15 s later with no loss. Every tail had closed with status 1008, and `pail logs --follow` had exited.

**Cause.** A tail ended at any error that is not worth a retry for a query, and damage is such an error.

**Fix.** A tail that has a cursor takes damage for an outage. It stays open, and one that resumes gets 503. A new tail still gets 500.

**Test.** `TestFollowWaitsForADamagedStoreToBeRepaired` in internal/api/loki.

**Cost.** A tail without cursors is silent while the store is damaged, as it is in any outage.
