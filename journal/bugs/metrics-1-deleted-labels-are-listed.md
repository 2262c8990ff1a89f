# metrics-1, review-2: listings show deleted names and values after a shard has split

Status: fixed

**Found by** a model that tested metrics, and a review.

**How it showed.** After a deletion of one job was acknowledged, `labels` and `label/NAME/values` still gave its names and values until the block was rewritten.

**Cause.** A block's head lists the whole block. A piece masks only the deletions of its own keys, so the neighbouring piece listed the deleted job.

**Fix.** No head is used while any of the tenant's deletions may be in the view's blocks.

**Test.** `TestAPieceDoesNotListWhatIsDeletedFromABlockThatItShares`.

**Cost.** Until the purge, those listings read the blocks' directories.
