# WRI-9: one damaged record stopped all reads and flushes of all tenants

Status: partly fixed

**How it showed.** The record of one tenant's log line was corrupt or missing, and two minutes later another tenant's metrics query got 500.

**Cause.** Only the record says what its segments hold, so no hole could be made of it.

**Fix, for flushes only.** A counted record that stays damaged for 20 s becomes holes that cover everything. Flushes go on, the segments are kept, and putting the record back brings its rows back.
No format changed, so it works on older stores.

**Tests.** lab/sim: TestTheRowsOfADamagedRecordAreNeverLeftOutAndComeBackWithIt. internal/store/segment: lost_test.go.

**Tries that failed.** The holes were narrowed to what is in the lane's segments that no other record names. That let other tenants read, and was undone, because reads left rows out unnoticed when the record's segment was lost too.
Any other unnamed segment passed for it: that of a neighbouring lost record (TestTheSegmentOfOneLostRecordDoesNotPassForThatOfAnother, TestTheSegmentOfALostFirstRecordDoesNotPassForThatOfTheSecond),
or an abandoned upload (TestAnAbandonedUploadDoesNotPassForTheSegmentOfALostRecord). Asking for one segment for each lost record mended only the first of these.
Counting every number without an object as a lost segment made nearly every hole cover everything, since losing copies are swept early, and it cannot see a loss past the last stored number.
Narrow holes need a second copy of what the record names, which is a change of format and was not tried.

**Cost.** Nothing on a sound store.

**What is left.**

- Reads of all tenants still fail until the record is put back or repaired. TestBugADamagedRecordStopsNoOtherTenantOrSignal shows it.
- Repair still gives up the commit's intact segments, because their checksums were in the record. That needs an index at the end of each segment, which was not tried. TestBugRepairKeepsTheIntactSegmentOfADamagedRecord shows it.
- A record that is damaged before a checkpoint has counted it still stops the surveys of a silent lane.
