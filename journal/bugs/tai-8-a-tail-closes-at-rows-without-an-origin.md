# TAI-8: a live tail that is behind closes if rows are flushed without their commits

Status: limit

**Found by** whom was not recorded.

**How it shows.** The tail closes with "cannot go on without a gap", where P50 says that it waits out errors. It skips no line in silence, and a query finds them all.
That takes a tail which has yet to read some lines when one of these happens:

- A node of an older build flushes them, as during an upgrade.
- Their segment was damaged, later commits of its lane were swept, and the segment comes back only with a rebuilt catalog. A rebuild alone closes no tail.

It also closes when an older checkpoint or the whole bucket has been put back: see [TAI-5](tai-5-a-rollback-hid-lines-from-a-tail.md).

**Cause.** A cursor is a set of commits. An older build's block does not say which commit brought a row, and its commits are swept 20 s later.
A catalog that is rebuilt from the bucket alone knows a hole's commit but not its epoch, and a cursor holds the commits of retired lanes by their epochs alone.

**Fix for older builds.** They no longer run beside newer ones, since a store has a [format version](../format-version.md). Every release that has cursors also flushes lines with their commits.

**Why no fix is possible** once every copy of the catalog is lost. A tail's cursor holds the epochs up to 5, and names no commit of a lane that has retired. A commit of that lane is a hole, and comes back after the catalog was lost with every copy of it. Two histories then leave the same cursor and the same objects:

1. The commit was in epoch 5, and the tail sent its lines before the segment was damaged.
2. It was in epoch 6, and the tail has not sent them.

To send them repeats lines in the first, and to leave them out skips lines in the second. So the tail closes, as P114 asks. [TAI-2](tai-2-a-tail-that-is-away-closes.md) has what could be mended.

`TestBugALiveTailGoesOnAcrossAHoleThatOutlivesItsWitnessToo` in lab/sim shows that.

**Fix for a lost checkpoint.** If the witness is left, and no other history has been put back, a rebuild keeps the two epochs that show when each hole's commit came, as every checkpoint does.
`TestALiveTailGoesOnAcrossAHoleThatOutlivesItsCheckpoint` was marked, and now passes. It costs two frontiers for each such epoch, until the hole is mended.
