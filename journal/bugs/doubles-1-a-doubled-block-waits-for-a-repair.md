# doubles-1: a block in which 872a33df has doubled lines counts them twice until a repair

Status: fixed

**Found by** a model that mended [operator-2](operator-2-copies-that-lie-apart.md).

**How it shows.** After a backup was copied over a store that had deleted log lines, 872a33df could merge a group into one block twice. Later builds count those lines twice too.

**Cause.** Scans drop repeats across blocks, and trust each block to have none. Nothing in the catalog tells such a block from a sound one.

**Attempt.** Each merger decoded its blocks of logs once, and merged by itself any that had a group twice. The block was mended within a minute, though too late for the marked test.
But nothing in the catalog can say that a block was checked, and 872a33df may go on writing such blocks during an upgrade. After each of three restarts the node decoded the same block again. Every store would read all its logs again at each restart or move of a shard, and count twice until it got there. It was not kept.

**Fix.** The migration to [format 5](../format-version.md#format-5) marks every block of logs as unverified. A merger reads each such block once, after its other work, and either takes the mark off or merges the block by itself.
No proposal of an older build is taken after the upgrade, so no such block can come later.

**Test.** lab/sim: `TestAnUpgradeMergesADoubledBlockOnce` and `TestAnUpgradeReadsASoundBlockOnceAndLeavesItAsItIs`.

**Cost.** An upgraded store reads all its logs once, in the background. A doubled block counts twice until its turn has come.
