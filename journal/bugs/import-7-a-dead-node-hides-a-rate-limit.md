# import-7: under a rate limit, an import fails if one of its nodes is down

Status: fixed

**Found by** a model that tested the fixes of the import, the client and the page. It gave up after a minute with "connection refused".

**Cause.** The client returned only its last error, which was the dead node's.

**Fix.** That error now includes the last refusal.

**Test.** `TestADeadNodeHidesNoOtherNodesRefusal`.

**Cost.** None.
