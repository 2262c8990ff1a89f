# lines-4: a line that is deleted by a kept attribute comes back from the copy that 872a33df stored

Status: fixed

**Found by** a model that tested the fixes of logs and traces.

**How it showed.** A write with the attribute `flags` is stored by 872a33df, and retried after the upgrade. Before the copies merge, a deletion names `flags_2="private"`. The line is hidden, and shows again after the purge.

**Cause.** Only the new copy has [`flags_2`](clients-1-a-field-hides-an-attribute.md), and a purge judges each copy alone.

**Fix.** A purge notes the groups that lose a row only because of a numbered name. If there are any, it looks for their serials in the blocks of the same keys and times, and cuts the copies alike.
One proposal replaces all those blocks, so no query sees one purged without the other.

To rank the cut copy above the whole one would fail once all its lines are gone.

**Test.** `TestALineThatIsDeletedByAKeptAttributeLeavesItsOlderCopyToo` in internal/logs, and `TestAPurgeReplacesTheBlocksOfCopiesInTheSameStep` in internal/compact.

**Cost.** A purge by a name that ends in a number also reads the blocks that overlap the one it rewrites.
