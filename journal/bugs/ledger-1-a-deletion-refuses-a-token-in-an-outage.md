# ledger-1: in an outage, an `any` read with a token is refused if its tenant has a deletion

Status: fixed

**Found by** a model that checked clients' requests against the promises.

**How it showed.** The read got 503, where 872a33df answered it.

**Cause.** The fix of [tools-2](tools-2-a-token-read-after-a-lift.md) asks for a recent checkpoint, since the write may follow a lift.

**Fix.** Only a deletion counts whose keys the query reads. And a lift returns 10 s after its checkpoint, so a commit that a node has heard of within 10 s of its last read of the checkpoint follows no lift that it has missed.
A node notes those commits when the checkpoint goes unread. They include all from before an outage.

**Tests.** lab/sim: `TestInAnOutageAReadWithATokenIsAnsweredBesideADeletionOfAnotherService`, and `TestInAnOutageAReadWithATokenIsAnsweredBesideADeletionOfItsService`, which was marked.

**Cost.** While any deletion stands, an ingester asks a query node for its commits about once between two reads of the checkpoint.

**Limit.** A node that has lost the bucket while others go on writing refuses their later tokens beside a deletion, and says to try another. It cannot tell a deletion that stands from one that was lifted before the write.
