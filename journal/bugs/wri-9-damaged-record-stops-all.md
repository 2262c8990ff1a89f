# WRI-9: one damaged record stopped all reads and flushes of all tenants

Status: partly fixed

**How it showed.** The record of one tenant's log line was corrupt or missing, and two minutes later another tenant's metrics query got 500.

**Cause.** Only the record says what its segments hold, so no hole could be made of it.

**Fix.** A counted record that stays damaged for 20 s becomes holes. They cover the tenants, keys and signals of every chunk in the lane's segments that no other record names. If its own segment may be gone too,
they cover everything. Either way flushes go on, the segments are kept, and putting the record back brings its rows back. No format changed, so it works on older stores.

**Tests.** lab/sim: TestADamagedRecordStopsNoOtherTenantOrSignal, TestTheRowsOfADamagedRecordAreNeverLeftOutAndComeBackWithIt.

**Tries that failed.** Counting every number without an object as a lost segment made nearly every hole cover everything, since losing copies are swept early.

**Tried against the fix.** With two neighbouring records lost and the segment of one, the other's segment passed for it, and the holes left its rows out unnoticed. Now there must be a segment for each lost record:
TestTheSegmentOfOneLostRecordDoesNotPassForThatOfAnother. With over 64 records after the lost one, as on any busy lane, the holes covered everything. Now the first of those bound the search: TestALostRecordOfABusyLaneHidesNoOtherTenant.

**Cost.** Nothing on a sound store. If a record with several segments loses only some of them as well, or a record loses its segment beside a lost one at either end of what the bucket has of the lane, the holes can be too narrow.

**What is left.**

- Repair still gives up the commit's intact segments, because their checksums were in the record. That needs an index at the end of each segment, which was not tried. TestBugRepairKeepsTheIntactSegmentOfADamagedRecord shows it.
- Losing copies of the next 63 records' segments that are not swept yet widen the holes to their tenants.
- A record that is damaged before a checkpoint has counted it still stops the surveys of a silent lane.
