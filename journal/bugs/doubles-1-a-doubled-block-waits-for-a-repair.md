# doubles-1: a block in which 872a33df has doubled lines counts them twice until a repair

Status: open

**Found by** a model that mended [operator-2](operator-2-copies-that-lie-apart.md).

**How it shows.** After a backup was copied over a store that had deleted log lines, 872a33df could merge a group into one block twice. Later builds count those lines twice too.

**Cause.** Scans drop repeats across blocks, and trust each block to have none. Nothing in the catalog tells such a block from a sound one.

**Fix.** None was tried for running nodes, which would have to decode every old block of logs. `pail repair --apply` does that, and loses nothing. So does the block's next merge.

**Test.** `TestBugABlockInWhichAnEarlierReleaseDoubledLinesIsMendedUnasked` is marked.

**Cost.** None.
