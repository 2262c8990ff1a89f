# logs-10, logs-11: an answer depends on which copy of a write a scan meets first

Status: fixed

**Found by** a model that tested logs and traces.

**How it showed.** After a retry across the upgrade from b2bf69e, one line passed both `detected_level="error"` and `detected_level!="error"`, and one count gave now 14 and now 10.

**Cause.** The copies of a group can differ: in their level, in whether their lines are compared with those of other pushes, and in the rows that a purge has left. A scan let through the first copy that its hints had left.

**Fix.** `group.Rank` orders the copies by their content, and scans, flushes and merges all go by it. A scan that has let through a worse copy is made again. That replaces the two special cases for copies that were cut, and for their arrival.
A hint can only rule out the poorer copy, except for a hint about the level, which is dropped for the times that have rows of format 2.

Copies that differ in the levels of several lines can be ranked only by all their rows. So at those times a scan that meets such copies is made again without any hints.
That showed another fault: once the hint about the level had been dropped, a tail took the next hint's name and value from it, and could miss lines.

**Test.** `TestAFilterDoesNotChooseAmongCopiesThatDiffer`, `TestALineFilterDoesNotChooseAmongCopiesThatDifferInSeveralLevels`, `TestAHintAfterThatOfTheLevelIsNotTakenForIt` and `TestPushesThatShareLinesCountTheSameOnceRetriedAcrossTheUpgrade` in internal/logs.

**Cost.** A scan that meets copies which differ may run up to four times. It holds 24 bytes for a group in place of 16. At the times that have rows of format 2, a filtered scan holds 32 more, and a filter on the level skips no row groups.
