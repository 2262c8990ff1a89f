# K1: a block that is lost with the catalog and the witness cannot be named

Status: limit

**Found by** a reading of the journal and the manual.

**How it showed.** Repair said "No loss was found", and reads lacked the rows.

**Cause.** Only checkpoints name the live blocks.

**Fix.** Repair now says that nothing is left to show whether rows are missing.

**Test.** `TestRepairFindsNoLossOnlyWhereACheckpointShowsThat`. `TestBugRepairNamesABlockThatWasLostWithTheCatalogAndTheWitness` is marked.

**Cost.** None.

**What is left.** The bucket is then just what it would be had the block expired, so no repair can name it.

**Attempt.** Each witness was also put under a third key, by which a repair went if the witness was lost. The marked test passed. But a catalog of over 256 blocks keeps their list in pages under `catalog/`, and with 300 blocks the lost one went unnamed again.
To copy the pages too would double the puts of each checkpoint, and any further list can be lost in the same way. It was undone.
