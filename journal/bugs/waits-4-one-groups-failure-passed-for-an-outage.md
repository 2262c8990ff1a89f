# waits-4: one group's lasting failure made the node's other groups wait for senders

Status: fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** The bucket refused one group's record. Another tenant's alert neither paged nor ended until that was over, though every write was acknowledged. The fix of [rules-5](rules-5-an-outage-paged-for-rows-on-their-way.md) caused it.

**Cause.** Every failed call was a sign of an outage, and those came faster than the wait was served.

**Fix.** A record's put is no such sign. If all puts fail, no checkpoint is stored, and that is one.
A commit of samples can fail alone too, as for one shard's backlog. So after any sign the node [tries the store itself](waits-6-a-quick-flap-silences-a-slow-group.md), and while that works there is no outage.

**Test.** `TestOneRecordThatCannotBePutIsNoOutage` and `TestOneGroupThatCannotCommitIsNoOutage`.

**Cost.** An outage of puts alone may go unnoticed if it lasts under 15 s. So does one of a single shard's samples.
