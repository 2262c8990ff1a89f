# shippers-6: under a rate limit, an import fails if one of its nodes answers 503

Status: fixed

**Found by** a model that tested the clients and connectors. With one sound node and one that could not reach the bucket, the import gave up after 26 attempts.

**Cause.** The client returned its last refusal, and the import waits only if that is a 429. The fix of [import-7](import-7-a-dead-node-hides-a-rate-limit.md) covered only a node that is dead.

**Fix.** A 429 outranks any later failure, since only it is about the tenant. The error names both.

**Test.** `TestAnUnavailableNodeHidesNoRateLimit`.

**Cost.** An import that was being limited when all nodes failed gives up a minute later.
