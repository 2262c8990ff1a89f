# copies-2: after a restore, a node waits for a commit that only it remembers

Status: fixed

**Found by** `TestRestoresAndRepairsLoseOnlyWhatTheySay`, with the seed 3256.

**How it showed.** Repair had ended, and a running node's reads still got 500 for a missing record.

**Cause.** The restored checkpoint was the node's newest, so it had nothing to object to. But it had heard of a commit on a new lane, of which the restore left no trace for repair to find.

**Fix.** Every 10 s a node looks for the last commit of each lane that it remembers and the checkpoint lacks. If that is gone, it has the checkpoint count it. Repair then finds a lost record, and mends it.

**Test.** `TestReadsRecoverFromARestoreThatUndoesOnlyANewLane`, which was marked.

**Cost.** One get for each lane that is new just when a node looks.
