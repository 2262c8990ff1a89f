# tools-8: a retry brings back a deleted metric's metadata

Status: open

**Found by** a model that tested the operator's tools.

**How it showed.** After a retry in the next minute, `/api/v1/metadata` had the deleted description. It lacked one that was sent just after the deletion.

**Cause.** Metadata is dated by the start of the minute in which it arrives.

**Fix.** None was tried.

**Test.** `TestBugARetryBringsBackNoDeletedMetadata` is marked.

**Cost.** None.
