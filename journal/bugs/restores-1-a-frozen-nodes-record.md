# restores-1: a frozen old node's record can land in a store that was restored onto its prefix

Status: open

**Found by** seed 8895 of `TestBackupsAndRestoresLoseNothing`, which is 1 of 200 new seeds. It fails in 9 of 120 runs.

**How it shows.** The old prefix is emptied and restored into, while an old node is frozen just before it puts a commit record. When it wakes, that put lands behind the fence of its lane. The node then exits.
fsck calls the new store's checkpoint an old one. A repair rebuilds the catalog, and sets the retention to 100 years. The manual asks for a prefix that no old node can reach.

**Cause.** A restored store keeps the ids of the old lanes, and a record does not name its store. A slot behind a fence is otherwise the sign of a checkpoint that was put back.

**What is left to try.** The image could mark the lanes that a restore has closed. No node of the new store ever writes to those, so their later slots could be swept as garbage. It was not built.

**Test.** `TestBugARecordOfAFrozenOldNodeDoesNotDamageARestoredStore` is marked.

**Cost.** None.
