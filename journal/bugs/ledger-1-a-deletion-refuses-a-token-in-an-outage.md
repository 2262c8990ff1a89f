# ledger-1: in an outage, an `any` read with a token is refused if its tenant has a deletion

Status: partly fixed

**Found by** a model that checked clients' requests against the promises.

**How it showed.** The deletion was of another service. 872a33df answered the read.

**Cause.** The fix of [tools-2](tools-2-a-token-read-after-a-lift.md) asks for a recent checkpoint, since the write may follow a lift.

**Fix.** Only a deletion counts whose keys the query reads.

**Test.** lab/sim: `TestInAnOutageAReadWithATokenIsAnsweredBesideADeletionOfAnotherService`. `TestBugInAnOutageAReadWithATokenIsAnsweredBesideADeletionOfItsService` is marked.

**Cost.** None.

**What is left.** The read is still refused if the deletion is of its own service or job, or names none, and no checkpoint that the node has read holds the token's write. The node could look at whether the deletion covers that write. That was not tried.
Where it does cover it, P2 and P39 conflict: a node that is cut off cannot tell a deletion that stands from one that was lifted before the write.
