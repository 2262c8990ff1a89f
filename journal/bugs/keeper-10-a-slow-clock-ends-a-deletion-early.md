# keeper-10: a node whose clock is behind ends a deletion too early

Status: limit

**Found by** a model that tested the operator's tools.

**How it showed.** The node was 20 s behind, and a line from 5 s before `pail delete --apply` still showed.

**Cause.** Without `--end`, a deletion ends now by the serving node's clock.

**Fix.** If the checkpoint's date is over 2 s ahead of the node's clock, such a deletion is refused, with the cause. To take the later of the two would let a bucket's fast clock delete rows that are yet to be sent.

**Test.** lab/sim: `TestADeletionNeedsAnEndWhileTheNodesClockIsBehindTheBuckets`. `TestBugADeletionWithoutAnEndTakesAllThatWasAcknowledged` is marked.

**Cost.** While the clocks differ so, a deletion needs an end.

**What is left.** A row is spared if its sender's clock is ahead of the node's by more than its age, and the bucket's clock does not show that.
The preview, which `pail delete --apply` makes too, counts such rows and gives the `--end` that takes them. It does so only if no end was given, since all that follows an old end may be too much to count.
`TestADeletionWithoutAnEndCountsTheRowsThatItKeepsAndGivesTheEndThatTakesThem` in cmd/pail shows that. The routes of Prometheus and Loki have no reply in which to say it.

**Why no fix is possible.** Such a row looks like one that was dated ahead on purpose, which a deletion that ends now must spare (P257).
