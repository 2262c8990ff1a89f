# K19: the documented SQL does not count every row as Pail does

Status: limit

**Found by** reading the manual, which admitted it.

**How it showed.** The view of logs had both copies of the lines that a shipper had sent again, and both copies of a push that was retried across the upgrade from b2bf69e.

**Cause.** It took each `group_id` from one file, and compared no lines.

**Fix.** The views in docs/sql.md now take the fullest copy of each serial, and count a shipper's line as often as the push that has it most often.

The view of spans keeps all that one row group has under the same ids, name and times, since a row group holds a span only once. A whole block may not: a merge can copy two row groups that each have a retry.

A line's metadata is compared as one sorted list, whichever names have columns in its block.

**Test.** `TestDuckDBCountsLinesThatAShipperSendsAgainOnce`, `TestDuckDBCountsALineOnceThoughOnlyOneBlockHasAColumnForItsMetadata` and `TestDuckDBKeepsTheSpansOfOneWriteThatDifferOnlyInAnAttribute` in interop.

**Cost.** The view of logs has four windows in place of one and a list for each line, and that of spans two and a join.

**Spans of different row groups.** A retry, and a span that differs only in its resource, gave SQL the same columns. A hash of the attributes' columns in the view failed too: a retry then counted twice if its attribute had a column in only one of the blocks.
So since format 5 a block has the column `content_hash`. It has 32 bits, since it only tells apart spans with the same ids, name and times. If any such span lacks it, the view keeps to the old rule, or a retry across the upgrade would count twice.

In `BenchmarkShard` a span takes 61.3 bytes where it took 57.3. With the hash by which scans drop copies, a flush took 7.8 and 9.2 µs a span for 4.5, most of it to sort attributes. Adding up the attributes' hashes gave 5.0 and 6.2 for 4.9 and 4.3, on a busy machine.

The views also fail on a file that is marked `unpurged`, and that of samples has the column `replica`.
The tests are `TestSpansThatDifferInAnythingHaveDifferentHashesForSQL` in internal/traces, and in interop `TestDuckDBKeepsSpansThatDifferOnlyInAnAttributeOrAnEventAndDropsTheirRetries`, `TestDuckDBCountsASpanOnceThoughOnlyItsRetryHasAHash` and `TestDuckDBNamesEachSamplesReplicaAndRefusesFilesWithDeletedRows`.

**What is left.** The view of samples keeps both servers of a pair, and one of several deltas of a millisecond. Spans from before format 5 have no hash. No view can know of the part of a write that is not yet in a block.
