# K45: tiny blocks with far times do not merge

Status: open

**Found by** a reading of the journal and the manual.

**How it shows.** A sender with a wild clock leaves a block for each quarter of the retention that its rows fall in. Shards never join either, which costs only time.

**Cause.** No merge crosses a multiple of a quarter of the retention, so that blocks can expire whole and queries can skip them.

**Attempt.** Blocks of up to 32 KiB that lay wholly beyond the retention, or over a quarter of it ahead, merged among themselves whatever their times. The marked test passed.
But such a block can span years, so every query of those years reads it, and it must be rewritten as each part expires. `TestAnyBlocksMergeWithinBoundsAndSettle`, which bounds a merge's width, failed. It was undone.

**Test.** `TestBugTinyBlocksWithFarTimesMerge` is marked.

**Cost.** None.
