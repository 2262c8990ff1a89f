# K1: a block that is lost with the catalog and the witness cannot be named

Status: partly fixed

**Found by** a reading of the journal and the manual.

**How it showed.** Repair said "No loss was found", and reads lacked the rows.

**Cause.** Only checkpoints name the live blocks.

**Fix.** Repair now says that nothing is left to show whether rows are missing.

**Test.** `TestRepairFindsNoLossOnlyWhereACheckpointShowsThat`. `TestBugRepairNamesABlockThatWasLostWithTheCatalogAndTheWitness` is marked.

**Cost.** None.

**What is left.** The bucket is then just what it would be had the block expired, so no repair can name it. A third list of the blocks would mend this case, though not the loss of all three. That was not tried.
