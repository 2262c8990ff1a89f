# LOG-17: SQL could not find metadata whose names differed only in case

Status: limit

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A block had `meta_userId` and `meta_userID`. DuckDB renamed the second, so a name gave the other's values.

**Cause.** `writer.columnOf` gave each spelling a column, and `census.commonest` did the same for spans.

**Fix.** A block gives a column to one spelling. The others go with the names that have none, where they keep their case.

**Tests.** `TestSQLCanTellABlocksColumnsApart`, `TestKeysThatDifferOnlyInCaseGetOneColumn`. DuckDB was not run again.

**Cost.** Filters on the other spellings are slower, and row groups that have them are rewritten by merges and not copied. Older blocks keep both columns until they are merged.
Two blocks may choose different spellings, and an engine that joins blocks by name then shows both in one column.

**Tried against the fix.** 150 random histories of log flushes and merges, with four spellings of one name and two of another. No block had columns that differed only in case, and every line kept its metadata. Spans and DuckDB were not tried again.

**What is left.** Two blocks may give a column to different spellings of a name, which DuckDB then shows as one column. Other names for the columns cannot mend that.
The manual says that metadata `userId` is in the column `meta_userId`, and users' SQL relies on that. An engine that ignores case can tell two spellings apart only if at most one gets such a column in the whole store.
Blocks are written independently and never change, and those of 872a33df may have both already. 
**Attempt.** A view joined `parquet_schema`, which gives each file's spelling, and made a column of each. It parted the values of two files correctly.
But DuckDB 2.0.0 renamed the second column to `meta_userID_1`, and `SELECT "meta_userID"` gave the values of `userId`. So the documented name still gives a wrong answer, and the view was not taken.

So the documented views now fail, and name both spellings, if their files have two. `TestDuckDBRefusesBlocksThatSpellAColumnDifferently` in interop shows that. It replaces a marked test that asked two blocks to choose one spelling.
