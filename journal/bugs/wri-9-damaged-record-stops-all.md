# WRI-9: one damaged record stopped all reads and flushes of all tenants

Status: fixed

**How it showed.** The record of one tenant's log line was corrupt or missing, and two minutes later another tenant's metrics query got 500. A repair then gave up the record's intact segments.

**Cause.** Only the record said which segments were its own, and what they held.

**Fix.** Each segment ends with a label: an outline of its index, and a forecast of its slot. Where a record is not just what the forecast said, the writer puts a correction beside it, and no write waits for that.
`segment.Recall` finds a lost record's segments by those, and says whether they are all there. If so, the holes cover only their rows, at once. A survey counts such a slot though it is corrupt,
or empty before a taken one. A repair copies the intact sections into a new segment, and puts a record that names it. A rebuild no longer takes a lost first record for a swept one, which lost its rows and did not list them.

**Tests.** lab/sim/lost_records_test.go. Its first two failed under their marks before the fix, and TestRepairKeepsTheRowsOfARecordThatVanishedBeforeItWasCounted failed until the rebuild was mended.
internal/store/segment/recall_test.go loses each record of 60 lanes whose uploads overlap, alone and with every other object and pair of objects. The tests of the earlier tries are unchanged.

**Cost.** About 70 bytes in each segment, which a read of its last section fetches and checks. One more put for a record whose forecast was wrong, and none where uploads do not overlap and are not hedged late.
Earlier builds read the new segments and sweep the corrections. A repair may make a write visible that was uploaded and never acknowledged.

**Limits.**

- A record that is lost together with one of its segments, or whose segments an earlier build wrote, still becomes a hole for everything after 20 s. Nothing is left to say whose rows they were.
- A slot that is corrupt before it is counted, and for which no segment was meant, may have been a fence. It stops the surveys of its lane until a repair.
- Rows can go unnoticed if a record, its correction and a segment are all lost, an abandoned or overtaken upload was meant for the slot, and nothing that the lane wrote later is left. The checkpoint's `Done` shows most such cases.

**Tries that failed.** The holes were first narrowed to the lane's segments that no other record names. That was undone, because any other unnamed segment passed for a lost one: that of a neighbouring lost record, or an abandoned upload
(internal/store/segment/lost_test.go). A label alone has the same flaw, since an upload cannot know of a later one that will share its record. Hence the corrections.
A copy of every record would have been simpler, and would have cost a fifth put for each flush.
