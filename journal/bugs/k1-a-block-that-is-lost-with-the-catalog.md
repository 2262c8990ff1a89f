# K1: a block that is lost with the catalog and the witness cannot be named

Status: partly fixed

**Found by** a reading of the journal and the manual.

**How it showed.** Repair said "No loss was found", and reads lacked the rows.

**Cause.** Only checkpoints name the live blocks.

**Fix.** Repair now says that nothing is left to show whether rows are missing.

**Test.** `TestRepairFindsNoLossOnlyWhereACheckpointShowsThat`. `TestBugRepairNamesABlockThatWasLostWithTheCatalogAndTheWitness` is marked.

**Cost.** None.

**Why no fix is possible.** In one history the block expires and is swept, and in the other something else deletes it. Once both checkpoints are lost the two buckets are the same, and only the second has a loss to name. A third list could be lost likewise.
