# TAI-13: a third repair numbered its epochs below those in the blocks, so tails skipped lines or sent them twice

Status: fixed

**Found by** a tester of the latest fixes, on real processes.

**How it showed.** After two repairs in a row, a third found neither checkpoint nor witness. A resumed tail then skipped a line in silence, and another sent it twice. Queries were right.

**Cause.** A rebuilt checkpoint starts at the bucket's clock in milliseconds, or 2^20 past the old one if that is more. So repairs in a row get ahead of the clock, by 17 minutes each. One that found no checkpoint went by the clock alone.

**Fix.** It starts past every trace: both checkpoints, the version of the retention, which each rebuild sets to its start, and the epochs in the notes of log blocks.

**Test.** lab/sim `TestALiveTailSendsEachLineOnceAfterRepairsThatOutranTheClock`, which failed 5 of 5 without the fix. The tester's script passed afterwards.
`TestAnAnchorDoesNotRestOnOneOfTwoWritersOfWhatARepairFound` had set the clock to 17 minutes after 1970, which is less than one leap. It now uses 2001, and demands the same.

**Cost.** None.
