# tools-12: an ingester that slept through a restore acknowledged a write behind its fence

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A strict write got 204, and no read or repair ever showed it.

**Cause.** The leader had fenced the lane where the snapshot ended. The writer's next slot was a later one, and empty.

**Fix.** Before a lane that has been idle for 10 s commits, it reads its last slot. If that is gone and the lane ends in a fence, it takes a new lane.

**Test.** `TestAWriterThatSleptThroughARestoreCommitsNothingBehindItsFence`.

**Cost.** One get, beside the upload, for a commit on an idle lane.
