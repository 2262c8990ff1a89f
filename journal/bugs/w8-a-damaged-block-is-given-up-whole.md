# W8: a repair gives up a whole block for one damaged page

Status: open

**Found by** a reading of the journal and the manual.

**How it shows.** One byte of a block is changed. Repair names all its rows as a loss, and the nodes then delete it.

**Cause.** A signal reads a block whole or not at all. Its indexes and summaries span the row groups.

**Fix.** None was tried. Each signal would need a merge that passes over row groups. Copy the block before you apply the plan: DuckDB may read its intact row groups.

**Test.** `TestBugRepairKeepsTheIntactRowsOfADamagedBlock` is marked.

**Cost.** None.
