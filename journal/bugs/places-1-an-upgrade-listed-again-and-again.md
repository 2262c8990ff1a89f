# places-1: in a rolling upgrade, a tenant at its series limit was listed every 4 s

Status: fixed

**Found by** a model that tested the fix of [audit-1](audit-1-a-limit-that-is-set-again.md), which caused it.

**How it showed.** Writes came through old and new nodes by turns. The keeper listed the tenant's series again and again, and writes got 503 meanwhile.

**Cause.** Nodes of 872a33df do not say since when a limit holds, and that was taken for another limit.

**Fix.** For those, only the limit's number counts.

**Test.** internal/access/quota: `TestWritesThroughOldAndNewNodesByTurnsHaveTheShardsAskedOnlyOnce`.

**Cost.** None.
