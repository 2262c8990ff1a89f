# tools-8: a retry brings back a deleted metric's metadata

Status: limit

**Found by** a model that tested the operator's tools.

**How it showed.** After a retry in the next minute, `/api/v1/metadata` had the deleted description. It lacked one that was sent just after the deletion.

**Cause.** Metadata is dated by the start of the minute in which it arrives.

**Attempt.** Metadata was dated by the sample that it came with. The marked test then passed. But a write whose samples were two hours old had no metadata listed, against P332, and remote write 1.0 sends metadata with no sample at all. It was undone.

**Why no fix is possible** for remote write 1.0. A retry of its metadata has the same bytes as the next regular send, which must be kept.

**Test.** `TestBugARetryBringsBackNoDeletedMetadata` is marked.

**Cost.** None.
