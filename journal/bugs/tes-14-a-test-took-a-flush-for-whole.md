# TES-14: a test of tails after a restore failed when a node flushed before it had loaded every line

Status: fixed

**Found by** a run of the whole suite.

**How it showed.** `TestALiveTailThatHasReadAnUnrecordedBlockSkipsNoLineInSilenceLongAfterARestore` failed in up to a third of its runs, before its restore: the tail had one line or two, for three.

**Cause.** The test has a new node flush three lines into a block. A node may flush the epochs that it has loaded so far, so the block sometimes held fewer. No line was lost: the tail got the others at its next step.

**Fix.** The test reads from the catalog which lines the block holds. It demands exactly those, and at least one, before the restore, and those and both new lines after it, or else an error that names the gap.
With three lines in the block, that is what it demanded before. It then passed 200 runs of 200, and failed 60 of 60 without the fix of [TAI-9](tai-9-a-cursor-from-before-a-restore.md) that it is for.

An independent review found the old test wrong, and the new one as strict.

**Cost.** None: only the test changed.
