# K19: the documented SQL does not count every row as Pail does

Status: partly fixed

**Found by** reading the manual, which admitted it.

**How it showed.** The view of logs had both copies of the lines that a shipper had sent again, and both copies of a push that was retried across the upgrade from b2bf69e.

**Cause.** It took each `group_id` from one file, and compared no lines.

**Fix.** The views in docs/sql.md now take the fullest copy of each serial, and count a shipper's line as often as the push that has it most often.

The view of spans keeps all that one row group has under the same ids, name and times, since a row group holds a span only once. A whole block may not: a merge can copy two row groups that each have a retry.

A line's metadata is compared as one sorted list, whichever names have columns in its block.

**Test.** `TestDuckDBCountsLinesThatAShipperSendsAgainOnce`, `TestDuckDBCountsALineOnceThoughOnlyOneBlockHasAColumnForItsMetadata` and `TestDuckDBKeepsTheSpansOfOneWriteThatDifferOnlyInAnAttribute` in interop.

**Cost.** The view of logs has four windows in place of one and a list for each line, and that of spans two and a join.

**Why no fix is possible** for spans of different row groups that differ only in their resource. These two histories give SQL the same columns:

1. A span is sent, flushed, and sent again.
2. A span is sent and flushed, and another process of its service sends one that differs only in its resource.

The first has one span and the second two. A hash of each span in a new column would tell them apart, but only in new blocks.
Nor can a view know of the part of a write that is not yet in a block.

**Attempt** for spans of two row groups that differ in an attribute, which count as one. `TestBugDuckDBKeepsSpansThatDifferOnlyInAnAttribute` in interop shows it, and passed with a hash of the attributes' columns in the view.
But a span that was sent again then counted twice if its attribute had a column in only one of the blocks, as with 70 commoner keys in the other. There it lies among protobuf fields, which SQL cannot read. That case is the likelier, so the view stays.

**What is left besides.** No fix was tried for these.
The view of samples keeps both servers of a pair, and one of several deltas of a millisecond. All views see deleted rows until they are purged.
