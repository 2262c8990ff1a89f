# operator-3: the repair of a live copy named no loss, and rows were gone

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A bucket was copied folder by folder while compaction went on and a node restarted. Repair said "No loss was found", and all 100 lines were missing.

**Cause.** Missing blocks were sought only by a checkpoint that was whole and recent. The copy had none, though both of its checkpoints named the block.

**Fix.** A block that either checkpoint names is kept, or is named as a loss, unless it was replaced. A later checkpoint shows that, or else a later block with all its keys, times and tenants and at least as many rows. That is strong evidence and no proof, so without a recent checkpoint repair never says "No loss was found". It says that nothing is left to show whether rows are missing.

**Test.** `TestRepairNamesTheBlocksThatALiveCopyLacks` and `TestRepairFindsNoLossOnlyWhereACheckpointShowsThat`.

**Cost.** After a very old catalog was put back, the plan can name blocks that had only expired, or were merged into several. Rows that no checkpoint ever named in a block still cannot be listed, as in [K1](k1-a-block-that-is-lost-with-the-catalog.md).
