# BUC-13: a dead writer's last record that something deletes before it is counted is missed without a word

Status: open

**How it shows.** A write is acknowledged and its ingester dies. Before the next checkpoint, 2 s later as a rule, something other than Pail deletes the record. A strong read without a token gets 200 without the write. A read with its token is refused (WRI-8).

**Why no fix is complete.** The bucket then looks just as if the writer had been killed between the segment and the record, which happens all day and may stop no read.
If the segment goes too, it looks as if the write had never come. Any further copy can be deleted likewise.

**What could narrow it, and was not tried.** A survey could commit every labelled segment that is meant for a silent lane's next slot. Each strong read would then list those lanes' segments, and race writers that are only slow.

**Test.** lab/sim: TestBugAStrongReadDoesNotMissADeadWritersLastRecordThatVanishedUncounted.

**Meanwhile.** Let nothing else delete in the bucket, and read with tokens.
