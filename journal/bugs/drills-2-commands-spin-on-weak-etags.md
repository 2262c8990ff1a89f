# drills-2: behind a link that weakens or strips ETags, commands never ended

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** `pail access remove`, `pail retention` and `pail repair --apply` printed nothing, and sent up to 120 puts a second that got 412.

**Cause.** Only nodes and `pail doctor` probe the store. The commands took each 412 for a rival's change.

**Fix.** If a put is refused after a get gave a weak ETag or none, the client says that the store is unfit, and why.

**Test.** `TestAPutThatIsRefusedForAWeakOrMissingETagIsNoConflict`.

**Cost.** None.
