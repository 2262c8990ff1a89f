# doors-1: 872a33df took the mark for corrupt once it listed revocations

Status: fixed

**Found by** a model that tested the fix of BUC-8. No release had it.

**How it showed.** After a revocation, an `access` from before authentication opened the nodes of 872a33df, and the start of one erased the list.

**Cause.** The list followed the version in `guarded`, where that build expects the end.

**Fix.** It has an object of its own, `revoked`, and `guarded` is as it was.

**Test.** internal/access: `TestARevocationLeavesTheMarkAsEarlierBuildsReadIt`.

**Cost.** One more object.
