# WRI-8: after a record vanished, reads answered 200 without acknowledged writes

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** Strong reads left out the two intact records after a vanished one for 12 s. A read with the token of a vanished last record got 200 without it.

**Cause.** A survey took an empty slot for the end of a lane. A replica took any slot of a retired lane to be in blocks.

**Fix.** A survey lists a silent lane before it takes an empty slot for its end. A replica refuses a snapshot that goes past the end of a retired lane, and says that the write is lost.

**Tests.** lab/sim: TestAStrongReadDoesNotMissTheRecordsAfterOneThatVanished, TestATokenForALostLastRecordIsNeverAnsweredWithoutIt, TestATokenForALanesOnlyRecordIsNeverAnsweredWithoutIt.

**Cost.** One LIST for each open lane whose writer does not answer, in each survey, until the lane is fenced. It runs beside the GET of the slot, so a survey takes no more steps than before.
Listing a lane only once would not do: a writer that no peer can reach may still be committing. Such a token gets 500 for good.

**What is left.** A read without a token cannot miss what has left no trace: a dead writer's last record that something deleted before any node heard of it (BUC-13).
