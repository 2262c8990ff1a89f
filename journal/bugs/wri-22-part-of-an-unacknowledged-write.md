# WRI-22: a repair could make part of an unacknowledged write visible

Status: fixed

**Found by** whom was not recorded.

**How it showed.** A record was lost, and so was the correction that says which segments it named. The repair kept every segment that may have been the record's, and one of those was never committed.
A shard that had flushed the record did not read it again. So only the other shards' rows of that upload appeared. Nor did a running node that had the record in memory, so it answered otherwise than one that started later.

**Cause.** [WRI-9](wri-9-damaged-record-stops-all.md)'s recall cannot tell the two segments apart. To keep neither would lose an acknowledged write that is still in the bucket, which is worse.

**Fix.** Unless the recall is proven, the repair first commits all the rows on a lane of its own, closes that, and has the checkpoint count it. Only then does it replace the record.
So every shard gets them, as it would from a client's retry, and the signals count each row once. Nothing is left out, so no acknowledged row is at risk.

**Not taken.** To leave out a segment whose rows are not in the blocks of a shard that has flushed. They may be absent because they expired, or because a repair dropped their block, and then acknowledged rows would go.
It would also do nothing for a node that has the record only in memory.

**Tests.** lab/sim: TestARunningNodeShowsTheUnacknowledgedWriteThatARepairBringsIn, which failed without the fix. Its line has no timestamp, and is counted once before and after the flush.
internal/repair: TestARepairThatShowsAnUnacknowledgedWriteShowsAllOfItAndReportsALoss, TestARepairThatIsKilledAtAnyPutShowsNoPartOfAnUnacknowledgedWrite and TestARepairWhoseOwnLaneIsFencedTakesAnother. The first two fail without it too, and the third if a fence ends the repair.
The first replaces the marked test and one that expected the part. The marked one also asked that no row be stored twice, which the core never promises. The new ones count each row once, as queries do, and accept only all of the write.

**Tried against the fix.** With the rows of every remade record committed again, 30 lanes with random losses doubled no line and lost none unsaid. Six live tails across such a repair sent each line once.
300 unproven records, on 1, 20 or 300 lanes, were all repaired whole. They left 300 lanes and up to 3.3 stored copies of a row.
Two repairs at once, killed after any of their first 60 puts and run again, showed every row, and a line without a timestamp counted once
(TestARepairOfManyUnprovenRecordsShowsAllTheirRows, TestTwoRepairsAtOnceThatAreKilledShowNoPartOfAnUnacknowledgedWrite, and lab/sim's TestTwoRepairsAtOnceOfARecordThatCannotBeProvenCountItsLineOnce).

**Cost.** A lane, a second copy of the rows until blocks are merged, and one more checkpoint for each such record. No format changed.
If the upload takes over 12 s beside running nodes, the leader fences the lane and the repair tries again, ten times at most. Then stop the nodes, or run it nearer to the bucket.
