# K56: some small objects stay in the bucket for ever

Status: limit

**Found by** a reading of the journal and the manual.

**How it shows.** Each lane leaves its fence. A tenant that once had a series limit leaves its objects under `quota/`, which hold only hashes.

**Cause.** Only the fence tells a writer that its lane is over.

**Fix.** Objects with rows do go. The sweeper's cursors meet every late put, and [operator-6](operator-6-an-orphan-holds-up-every-wait.md) gave them the segments of a lane that never registered.

**Why no fix is possible.** In one history a fenced writer is dead. In the other it is paused, with its put on the way, for however long. The bucket is the same in both.
Without the fence that put wins its slot, and the writer acknowledges a write that no reader looks for. `make spec` shows the loss.

**Test.** `TestBugNodesThatHaveComeAndGoneLeaveNoObjects` is marked.

**Cost.** None.
