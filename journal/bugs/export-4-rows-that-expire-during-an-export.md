# export-4: an export can lack rows that expire or are deleted while it runs

Status: limit

**Found by** reading how a snapshot is held.

**How it shows.** A shard's node dies or is slow during an export, and the other replica answers, since no flush has passed the snapshot. If a block has expired meanwhile, or rows were deleted, that replica no longer shows them.
The export ends as a whole one. It lacks only rows that a query at its end would not show either.

**Cause.** A snapshot is a set of commits. Only the replica that holds it also keeps the blocks and deletions of its time.

**Options.** None was built. An export could fail whenever another replica answers, but a hedge does that with no fault. It could fail only if rows have also been removed, but on a store that has reached its retention some nearly always have.
Either would fail many exports for rows that the operator has asked Pail to remove.

**Workaround.** Raise the retention before you export the oldest rows, and delete rows only once their export has ended.

**Test.** None.
