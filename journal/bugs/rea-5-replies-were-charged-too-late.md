# REA-5: a few searches took the node that they came in by far past its memory

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** 16 searches for 100 MB of lines each, through an ingester of 1 GiB to a query node of 8 GiB, took the ingester to 1,896 MiB. All got 422.

**Cause.** A scan's reply was charged only once it had arrived whole, and the replica goes by its own limit.

**Fix.** A replica names the size of a reply of 256 KiB or more before it sends it. The caller charges its query then, and if that is refused it ends the call without taking the reply.

**Tests.** `TestLargeRepliesAreRefusedBeforeTheyAreTaken` (cmd/pail, large).

**Cost.** One more small message for a large reply, with a new outcome that only a caller of this build is sent. A replica of an older build sends its reply unannounced, as before.
Up to 8 MiB of a refused reply may be on its way already.

**Rerun.** In six runs of the first case the ingester's peak was 49 to 56 MiB. In one of them 13 searches got 503 in place of 422. Their text was not kept, and it did not happen again.
It did not happen in eight more rounds of 16 on crowded cores either.
