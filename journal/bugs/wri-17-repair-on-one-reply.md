# WRI-17: repair gave up an intact object on one wrong reply

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A rebuild left out a block after one bit of one reply was flipped.

**Cause.** It read the block's label once. So did its other reads, and one wrong "not found" was enough for any of them.

**Fix.** Repair acts only on damage that two checks in a row have found. What it reads in order to mend (labels, weights, slots, registrations, segments, the remains of the catalog) it reads twice, and a third time if the two differ.

**Tests.** lab/sim: TestARebuildKeepsABlockWhoseBytesWereDamagedOnTheirWay, and TestRepairGivesUpNothingOnOneWrongReply, which flips a bit in each reply in turn, or turns it into "not found", and requires the same plan.
That test found a second case, in the weighing of a block.

**Cost.** On a damaged store repair makes its small reads twice. Sound blocks are still read once. A rebuild lists twice too: see [operator-11](operator-11-repair-blames-a-bad-link.md).
