# waits-4: one group's lasting failure made the node's other groups wait for senders

Status: partly fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** The bucket refused one group's record. Another tenant's alert neither paged nor ended until that was over, though every write was acknowledged. The fix of [rules-5](rules-5-an-outage-paged-for-rows-on-their-way.md) caused it.

**Cause.** Every failed call was a sign of an outage, and those came faster than the wait was served.

**Fix.** A record's put is no such sign. If all puts fail, no checkpoint is stored, and that is one.

**What is left.** A group whose samples keep being refused, as for one shard's backlog, does the same. No fix was tried.

**Test.** `TestOneRecordThatCannotBePutIsNoOutage`, and `TestBugOneGroupThatCannotCommitIsNoOutage` for the rest.

**Cost.** An outage of puts alone may go unnoticed if it lasts under 15 s.
