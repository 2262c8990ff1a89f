# LOG-1, LOG-4, RUL-18: a live tail missed lines, and `Follow` missed more when its node restarted

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A line that was over two minutes late, or older than a full first batch, was never sent. A template that read the clock made a line come twice.
After a restart `Follow` missed the lines that were not newer than its newest, and all but 100 if it had seen none.

**Cause.** Both followed rows by their own times, and the tail knew a line by a hash of what the pipeline made of it.

**Fix.** The tail follows commits. Its cursor is a snapshot, and a poll scans up to 256 commits beyond it (`signal.History`, `shard.Step`).
A replica has them in its tail, or reads them from their segments if they are flushed. If they are swept, or a lane has retired since the cursor, a tail that has sent and remembers every earlier line of its query reads the query again and sends the rest. Any other ends with `signal.ErrGap`.
The first try always ended, and failed `TestHazard27TheOriginalCommitsAfterItsRetry`, whose tail rests while a retry is swept.
A step that is too large for a query is halved, and a single commit is read in pages by time.
The shard drops retries by looking for each group's id in the earlier commits and in the blocks. It cannot use blocks that may hold the step itself, so the tail and the client also remember their last 131,072 groups.
`Follow` asks for cursors, passes lines on only when their cursor has come, and resumes from it on any node.

**Tests.** `TestATailSends...` in internal/api/loki, `TestFollower...` in internal/logs/logql (random writes, retries, flushes, merges and new cuts),
`TestALiveTail...` in lab/sim, and `TestFollow...` in client.

**Cost.** A tail whose own node is paused or cut off for longer than commits are kept (20 s after every shard has flushed them) now mostly ends with a reason. It used to go on by time, and miss late lines in silence.
Catching up on flushed commits costs two or more requests to the bucket for each commit and shard. `start` now bounds only the first batch, and a line of the future is sent when it is committed.
The protocol between nodes has a new question for logs and an optional step after a scan's snapshot. An older node refuses both, so a tail may end with an error during an upgrade, and `Follow` refuses an older node.
The websocket's messages are unchanged unless the client sends `cursor`. No stored format changed.

**What was left.** TAI-2 (a tail that is away for long closes) and TAI-3 (a retry may be sent again). Their fix has replaced the reading of segments and the bridging of gaps.

**Tried against the fix.** 90 simulated runs of late lines and retries, at three levels of consistency, through outages of one to three minutes of the bucket, of peers and of all nodes, and through kills, pauses and splits.
No line came twice, and none was missed in silence. Only a pause of the tail's own node closed it. `TestALiveTailWaitsOutOutages` keeps six of those faults, and `TestALiveTailMissesNothingInSilenceAcrossARepair` adds a repair.
Three things broke, and are mended: CHK-1; an error that would have passed ended a tail while it bridged a gap (`TestFollowerWaitsOutAnErrorWhileItBridgesAGap`);
and the web page began again after a break without saying that it may have missed lines.

**Not taken.** Catching up from blocks in general: they do not say which commit brought a row, so a tail would have to remember every group that it could have been sent.
