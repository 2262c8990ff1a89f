# WRI-21: a damaged record whose contents cannot be proven fails every read until it is repaired

Status: limit

**Found by** whom was not recorded.

**How it shows.** Reads of every tenant and signal fail, though the record held one tenant's log line. No answer is wrong, and writes go on. It is what WRI-9's fix left:

- The record is a dead writer's last, and is corrupt before a checkpoint has counted it.
- It is lost together with one of its segments or with its correction, or a build without labels wrote its segments.
- It is corrupt before it is counted, and no segment was meant for it.

**Why no fix is possible.** The bucket looks just as if the record had also named a segment of any other tenant, and that had been lost too. To answer would risk a 200 without acknowledged rows, which is worse.

**Tries that failed.** Narrowing the holes to the segments that no other record names, and believing a forecast that nothing speaks against, both gave such answers. See [WRI-9](wri-9-damaged-record-stops-all.md).

Making every forecast binding, so that a label alone proves its record, passed the marked test. Records then followed the order of their uploads, and an upload that was given up ended its lane.
So commits that timed out left lanes behind for every survey to read, just when the store is slow, and TestCommitsThatTimeOutLeaveNoLanesBehind failed. It was undone.
An empty record in place of such an upload was not tried. Either needs a new version of the label, and would not help when a segment is lost too.

**Test.** lab/sim: TestBugADeadWritersLastRecordThatIsCorruptBeforeItIsCountedStopsNoOtherSignal. TestADeadWritersLastRecordThatIsCorruptBeforeItIsCountedFailsEveryReadUntilItIsRepaired holds what happens instead.

**Meanwhile.** Put the record back, or run `pail repair --apply`.
