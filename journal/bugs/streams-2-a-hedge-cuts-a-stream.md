# streams-2: a hedge cut a long remote read on a cluster that had no fault

Status: fixed

**Found by** a model that tested streamed remote reads.

**How it showed.** Three query nodes shared four cores and flushed every 2 s. With no fault, 9 of 11 reads of 3.6 million samples were cut. None gave a wrong answer. No release had it.

**Cause.** Only the replica that answers a stream's first scan is sure to hold its snapshot. After a flush the other says that it is overtaken, and that was taken for the shard's answer.
So a later hedge ended the scan at the holder, and after a hedge that had won the first scan, the holder was not asked at all.

**Fix.** A stream's scan is overtaken only when every replica has said so. A query that can start again still does so at the first.

**Test.** `TestAStreamGoesOnWhileAnyReplicaHoldsItsSnapshot`. On the same cluster 4 of 15 reads were then cut, all in the first 15 s, while the new store's shards were being split and moved.

**Cost.** A stream waits for a holder that is paused. It is still cut if a flush passes it and the holder dies, or gives its shard up.
