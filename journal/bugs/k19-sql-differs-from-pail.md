# K19: the documented SQL does not count every row as Pail does

Status: partly fixed

**Found by** reading the manual, which admitted it.

**How it showed.** The view of logs had both copies of the lines that a shipper had sent again, and both copies of a push that was retried across the upgrade from b2bf69e.

**Cause.** It took each `group_id` from one file, and compared no lines.

**Fix.** The views in docs/sql.md now take the fullest copy of each serial, and count a shipper's line as often as the push that has it most often.

**Test.** `TestDuckDBCountsLinesThatAShipperSendsAgainOnce` in interop.

**Cost.** The view has four windows in place of one.

**What is left.** The view of spans keeps one of two spans that differ only in attributes or events. A block chooses its own columns for attributes, so SQL cannot compare those across blocks, and to keep both would count retries twice.
For the same reason a line that was sent again shows twice if its metadata has a column in only one of two blocks.
The view of samples keeps both servers of a pair, and one of several deltas of a millisecond. All views see deleted rows until they are purged, and a part of a write until all of it is flushed, since only a node knows of those.
`TestBugDuckDBKeepsSpansThatDifferOnlyInAnAttribute` in interop shows the first.
