# copies-2: after a restore, a node waits for a commit that only it remembers

Status: open

**Found by** `TestRestoresAndRepairsLoseOnlyWhatTheySay`, with the seed 3256.

**How it showed.** Repair had ended, and a running node's reads still got 500 for a missing record.

**Cause.** The restored checkpoint was the node's newest, so it had nothing to object to. But it had heard of a commit on a new lane, of which the restore left no trace for repair to find.

**Fix.** None was tried. Stop all query nodes, and start them again.

**Test.** `TestBugReadsRecoverFromARestoreThatUndoesOnlyANewLane` is marked.

**Cost.** None.
