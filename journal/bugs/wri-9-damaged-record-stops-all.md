# WRI-9: one damaged record stopped all reads and flushes of all tenants

Status: limit

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** The record of one tenant's log line was corrupt or missing, and two minutes later another tenant's metrics query got 500. A repair then gave up the record's intact segments.

**Cause.** Only the record said which segments were its own, and what they held.

**Fix.** Each segment ends with a label: an outline of its index, and a forecast of its slot. Where a record is not just what the forecast said, the writer puts a correction beside it, and no write waits for that.
`segment.Recall` finds a lost record's segments by those, and says whether they are all there. If so, the holes cover only their rows, at once. A survey counts such a slot though it is corrupt,
or empty before a taken one. A repair copies the intact sections into a new segment, and puts a record that names it. A rebuild no longer takes a lost first record for a swept one, which lost its rows and did not list them.

**Tests.** lab/sim/lost_records_test.go. Its first two failed under their marks before the fix, and TestRepairKeepsTheRowsOfARecordThatVanishedBeforeItWasCounted failed until the rebuild was mended.
internal/store/segment/recall_test.go loses each record of 60 lanes whose uploads overlap, alone and with every other object and pair of objects. The tests of the earlier tries are unchanged.

**Cost.** About 70 bytes in each segment, which a read of its last section fetches and checks. One more put for a record whose forecast was wrong or that ends a run of overlapping uploads, and none where uploads do not overlap and are not hedged late.
That was 10 of 520 records in the benchmark at scale 0.02 with the profile `stalls`, and 4 of 496 with `s3`.
Earlier builds read the new segments and sweep the corrections.

**What broke the first form of the fix.** It believed a forecast unless something spoke against it. But no write waits for a correction, so a kill may leave none.
If the record and one of its two segments were then lost, the holes covered only the other, and reads answered 200 without acknowledged rows, which c82c954 had refused.
TestNoSegmentIsLeftOutUnnoticedWhicheverObjectsAreLostWithTheRecord loses random subsets, and failed for 156 of 200 lanes.
Now a forecast must be confirmed: by a later label or correction, which the hole keeps, or by the record's `Done` in the checkpoint. The writer gives no other record a `Done` that would confirm it,
and ends a run of overlapping uploads with a correction. So the segments are known exactly, and a repair brings in no neighbour's or abandoned upload with them.
lab/sim/lost_subsets_test.go loses random subsets under whole nodes, and then puts them back one by one, or repairs.
Two older tests asked for the unproven answer, and were replaced: a last record recalled with no position, and "the last is corrupt".

A writer also took any record with entries in its slot for its own. Once a repair could make one of an abandoned upload, in place of a corrupt fence, a paused writer would have acknowledged rows that no record names.
It now compares the entries (TestALaneEndsAtASlotThatItDoesNotWin, which failed without that).

**Limits.** In these cases, which are WRI-21, every read fails, after 20 s by a hole for everything, until the record is put back or repaired. No fix is possible, since the bucket looks just as if the record had named any other tenant's rows.
A repair keeps the segments that may be the record's, and reports a loss. Those may include an upload that was never acknowledged, and the step now says so (TestARepairThatBringsInAnUnacknowledgedWriteSaysSo).
All of it becomes visible, also in shards that had flushed the record ([WRI-22](wri-22-part-of-an-unacknowledged-write.md)).
A write that loses some of its rows to a repair keeps the rest. A damaged section cut no write in two, for writes of 150 KB to 1.5 MB: each lay in one section.

- The record is lost together with one of its segments or with its correction, or an earlier build wrote its segments.
- It is a dead writer's last record, and is corrupt before a checkpoint has counted it.
- It is corrupt before it is counted, and no segment was meant for it. It may have been a fence, so it stops the surveys of its lane.

**Also tried.** In 80 lanes with late hedges, interleaved numbers and losing copies, under 3,200 random losses, a recall that called itself whole had just the record's segments.
Eight records of cmd/pail/testdata/old-store were each removed and corrupted. Reads were right or refused, and every row that a repair gave up was under a reported loss.

**Tries that failed.** The holes were first narrowed to the lane's segments that no other record names. That was undone, because any other unnamed segment passed for a lost one: that of a neighbouring lost record, or an abandoned upload
(internal/store/segment/lost_test.go). A label alone has the same flaw, since an upload cannot know of a later one that will share its record. Hence the corrections.
A copy of every record would have been simpler, and would have cost a fifth put for each flush.

**What is left.** A write that lies in several sections, of which a repair gives up some, is half visible afterwards. A segment does not say which rows were one write, so to hide the rest would lose all its intact sections. `TestBugARepairLeavesAllOfAWriteOrNone` in internal/repair shows it.

**Why no fix is possible.** Two promises conflict for a write that lies in an intact section and a damaged one. P204 has the repair keep the first, and P10 has no query see it without the second. Pail keeps the rows, and the plan names what is lost.
