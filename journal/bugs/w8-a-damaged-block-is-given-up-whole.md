# W8: a repair gives up a whole block for one damaged page

Status: open

**Found by** a reading of the journal and the manual.

**How it shows.** One byte of a block is changed. Repair names all its rows as a loss, and the nodes then delete it.

**Cause.** A signal reads a block whole or not at all. Its indexes and summaries span the row groups.

**Attempt.** For logs, repair wrote a new block of the row groups that could be read. With one byte changed in each of two blocks, that saved 400 to 1,400 of 3,000 lines.
It saved none if the byte was near the end, or if the block had only 100 lines, since a column of a row group is decoded whole. So the marked test still failed. Metrics and spans would each need a reader of their own, and the plan could no longer say which rows go. It was not kept.

Copy the block before you apply the plan: DuckDB may read its intact row groups.

**Test.** `TestBugRepairKeepsTheIntactRowsOfADamagedBlock` is marked.

**Cost.** None.
