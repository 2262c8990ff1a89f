# lines-4: a line that is deleted by a kept attribute comes back from the copy that 872a33df stored

Status: open

**Found by** a model that tested the fixes of logs and traces.

**How it shows.** A write with the attribute `flags` is stored by 872a33df, and retried after the upgrade. Before the copies merge, a deletion names `flags_2="private"`. The line is hidden, and shows again after the purge.

**Cause.** Only the new copy has [`flags_2`](clients-1-a-field-hides-an-attribute.md), and a purge judges each copy alone.

**Fix.** None was built. The copies would have to merge before either is purged, and a purge takes one block. To rank the cut copy above the whole one fails once all its lines are gone. To undo clients-1 would lose the attribute in plain use, which is worse.
Delete such lines by their text.

**Test.** `TestBugALineThatIsDeletedByAKeptAttributeLeavesItsOlderCopyToo` in internal/logs.
