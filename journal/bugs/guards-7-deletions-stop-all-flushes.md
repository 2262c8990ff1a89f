# guards-7: many deletions stopped every tenant's flushes

Status: fixed

**Found by** a model that tested the limits.

**How it showed.** While 100 clients deleted traces, no block was made in a minute.

**Cause.** Each deletion replaced the checkpoint, so the leader lost nearly every put, and its 32 terms ran out.

**Fix.** A node's waiting changes share one checkpoint. Once others have been replacing it for a second, they wait for the leader's next.

**Test.** `TestRowsAreFlushedDuringAFloodOfDeletions`.

**Cost.** A deletion can take 2 s longer, or 6 s if nobody leads.
