# BUC-13: a dead writer's last record that something deletes before it is counted is missed without a word

Status: limit

**Found by** whom was not recorded.

**How it shows.** A write is acknowledged and its ingester dies. Before the next checkpoint, 2 s later as a rule, something other than Pail deletes the record. A strong read without a token gets 200 without the write. A read with its token is refused (WRI-8).

**Fix for a commit that had settled.** Even the query nodes that had shown the write lost it again, once the leader had fenced the empty slot and the lane was retired.
Now the leader asks a query node for the settled commits before it fences. It counts those that it had not found, and fences the slot after them.
A replica that holds the rows flushes them, and nothing is lost. If none does, the record is a [lost one](../../spec/design.md#when-a-record-is-lost): reads are refused, and a repair brings the rows back from their segment.
lab/sim: TestADeadWritersLastRecordThatVanishesIsNotMissedIfItsPeersHadHeardOfIt and TestAVanishedLastRecordThatWasCountedOnAPeersWordIsRefusedUntilItIsRepaired failed without it.

**Cost.** One call between nodes for each checkpoint that fences any lane, for which the fences wait 300 ms at most. No request to the bucket, and no format changed. Only commits that happened are counted, so the model in `spec/` is as it was.

**Tried against the fix.** With a query node frozen, or its links slow by a second, ten dead writers' lanes each closed within 18.1 s (18 s before), and the bucket had within 1% as many requests.
A bucket that was restored or emptied under running nodes needed one repair, as before, and a line that no checkpoint had counted was now kept. A node that sleeps through the repair too is [BUC-18](buc-18-a-node-that-slept-through-a-restore.md).

**What that left.** The query node that is asked has not heard of the commit: there was none, the writer was cut off or died before it had settled it, or that node has restarted or does not answer.
A query node that starts in the 14 s or so before the count can lack the write until then.

**Why no fix is complete.** The bucket then looks just as if the writer had been killed between the segment and the record, which happens all day and may stop no read.
If the segment goes too, it looks as if the write had never come. Any further copy can be deleted likewise.

**A try that failed.** Before it fenced a silent lane, the leader recalled the segments that were meant for its next slot, and committed their rows anew on a lane of its own, as a client's retry would.
They could not go in the slot itself, since nodes that were offered the writer's record count on finding that or a fence there.
The write was then back within a minute. But the strong reads before the fence still lacked it, so the test below still failed, and an ordinary kill now gave a wrong answer:

- A line whose writer died between its segment and its record, and which the client sent again, was counted twice. That was so for a line without a timestamp
  (lab/sim: TestAnUploadWhoseWriterDiedBeforeItsRecordIsNotCountedBesideItsRetry), and for one with a timestamp that was sent again in another batch. No mark on the segment could foresee the second.
- To leave out the log lines would cut writes in two. A rule commits its samples together with its state, which is log lines, and a segment does not say where one write ends.

Such lines already count twice after a kill between the record and the reply. But kills happen all day, and this would add to them, for the sake of a deletion that may as well take the segment too. So it was undone.
To report such segments instead would raise the alarm for ordinary kills, with nothing to tell the two apart.

**Not built: the same for segments without log lines.** Samples and spans would not double. But strong reads would still miss the write without a word for the 12 s or more until the fence, and rules would go by those answers.
A segment holds the writes of a whole zone's turn, so one log line of any tenant would leave all of them out, and nobody could rely on it. And every fence after an ordinary kill would wait for a listing, and some for a new lane and a commit, just when a zone is lost.

**A second try, built as a prototype and not taken.** The writer put a copy of each record under a key beside its slot, at the same time, and acknowledged once both were there.
A survey saw the copy in the listing that it makes anyway, and put it in the slot if that was empty. The test below then passed. Deleting both keys would still go unnoticed.

- With the copy's puts on top of the record's, a zone made 52% more puts, and TestTurnsComeSoonerAsTheBytesGrow failed.
- With the copy in place of the record's second attempt, the counts of puts held at the default interval, and the scenario of a silent zone passed. But every stall of either put was now waited for: its steady p99 rose from about 310 ms to about 410, and once to 969.
- A line without a timestamp was counted twice if its writer was killed when only the copy had landed, and the client sent it again.
- TestATokenForALanesOnlyRecordIsNeverAnsweredWithoutIt failed, only because the write was now found.

The second form could be finished. It lacks the sweeping of the copies, their place in fsck and repair, a model in `spec/`, and a run of all the tests, of which it has had about thirty.

**Fix for a bucket with versions.** Such a bucket answers the read of a deleted key with `x-amz-delete-marker`. The sweeper deletes only slots that a checkpoint has counted.
So a survey that finds the marker in a lane's next slot, and then reads a checkpoint that has not counted it, knows that something else deleted it. It costs no request on a sound store.
If a segment was meant for the slot, it counts as a lost record, and a repair brings its rows back. If none was, reads are refused until a repair has ended the lane there and named the loss.
To count every marked slot as a record was not built: a restore in place marks tens of thousands in a row, and each would take a read and a step of the repair.

**Tests.** lab/sim: TestABucketWithVersionsShowsThatADeadWritersLastRecordsWereDeleted, TestDeletedRecordsWhoseSegmentsWentTooAreRefusedUntilARepairHasNamedTheLoss and TestTheSweepersOwnDeletionsAreNoDamage.

**Limit.** Without versions, or if the version itself is deleted, nothing is left to tell by. Pail does not require versions, and docs/bucket.md states the limit.

**What broke that fix.** A lane that no checkpoint listed lost its records and its registrations, as when a restore deletes the newer objects. Without the first registration, a repair failed each time.
Without both, surveys still found the lane on the roll and met its delete marker, while fsck saw no lane and a repair had nothing to do. Both now go by the roll too.
lab/sim: TestARepairEndsThoughADeletedLaneHasLostItsRegistrationsToo. It was found by running the tests of repairs on a bucket with versions.

**What is left.** Without versions a strong read still lacks the write: `TestBugAStrongReadDoesNotMissADeadWritersLastRecordThatVanishedUncounted` is marked.
The second try was not finished. Its copies lie in the lane's own folder, so that a survey lists them for nothing, and whatever empties that folder takes both.

**Attempt.** Once its record had won, the writer put an empty receipt in another folder, and acknowledged only then. A survey or fsck that found a receipt without its record went on as it does at a delete marker. The sweeper took receipts that a checkpoint had counted.
That closes this bug for any one deleted folder, and doubles nothing. The marked test passed, and so did the same case on real processes.

It was not kept, since it makes every write three puts in a row. In the simulated zone of 12 nodes, puts rose from 107 a second to 161, and the p99 from about 265 ms to 330.
Twelve tests of internal/ingest failed. Most hold writes to their time and cost, and two have SIGTERM commit buffered writes to a slow bucket, such as `TestBufferedWritesAreDrainedWheneverTheStoreTurnsSlow`.
So a fix is possible, at half as much again on the bill, and only if those limits are given up. Turning versioning on gives the same protection on S3.
