# W8: a repair destroyed a whole block for one damaged page

Status: fixed

**Found by** a reading of the journal and the manual.

**How it showed.** One byte of a block was changed. Repair named all its rows as a loss, and within a minute the nodes deleted the only copy.

**Cause.** A signal reads a block whole or not at all, since its indexes and summaries span the row groups. A block that leaves the catalog is garbage.

**Fix.** Before a repair drops a damaged block, or leaves one out of a new catalog, it copies the bytes to `damaged/`. The sweeper deletes that copy after a week.
The copy's key holds what the catalog knew of its rows. So a deletion that may cover them is not reported as gone, and `pail delete --wait` names the copy and fails, while other tenants' deletions go on.
Queries still lose the whole block.

**A try that failed.** For logs, repair wrote a new block of the row groups that could be read. With one byte changed in each of two blocks, that saved 400 to 1,400 of 3,000 lines.
It saved none if the byte was near the end, or if the block had only 100 lines, since a column of a row group is decoded whole. Metrics and spans would each need a reader of their own, and the plan could no longer say which rows go.

**Test.** lab/sim: `TestTheBytesOfADamagedBlockOutlastItsRepair` and `TestADeletionNamesTheCopyOfADamagedBlockThatMayHaveItsRows`. internal/repair: `TestTheCopyOfADamagedBlockIsKeptForAWeek`.

**Cost.** A repair reads a damaged block three more times, since no checksum can vouch for one reply. The leader lists `damaged/` once an hour.
