# BUC-1: a node of an emptied store stopped the new one, and acknowledged writes that nobody could read

Status: limit

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** The bucket was emptied and a new node started while an old one ran. The old node made its checkpoint the new store's witness, and went on acknowledging writes that were keyed with a secret which was gone.

**Cause.** A node read `store` only at its start, and nothing else names its store.

**Fix.**

- No registration, record or fence is put until `Catalog.Confirm` has found the node's own identity in `store`, or failing that in the witness. For a record that read begins after the write has arrived, and runs beside the upload of the segment.
  So a write that arrives after the emptying is refused, or is kept with its secret. No timer decides that.
- A node also reads `store` when a checkpoint does not surely descend from its own, and before it testifies. If it finds another store, it exits with an error that says so.
- A new store begins with a put of its witness if that is absent, so it and an old node cannot both win. (Only listing the witness first was tried, and the new test found the race.) A witness of another store is never believed or overwritten: nodes do not start, and repair says what to choose.

**Tests.** lab/sim/replaced_test.go: the case above, steady writes with the new node starting 0 to 30 s after the emptying, and repair with a `store` from elsewhere.
TestRepairSaysWhatItCannotMend and TestHazard12MissingCheckpointIsNotAnEmptyStore now delete the witness, which a new store used not to have.

**Cost.** Two copies of one GET for each flush, proposal and lane, in parallel with the upload, and one copy while the store is slow.
With a single copy, a fifth of the records of the simulated zone scenario waited for it: 4 ms on average over all records, and 49 ms at the 99th percentile.
Putting the record without waiting would let it land in another store. Strict writes need that GET to succeed. They are refused while both `store` and the witness are gone. No format changed.

With real processes on `file://`, the directory was removed under a node, and a second node started at once or 4 s later. The old node exited, or all that it acknowledged was read after a repair.

**What is left.** A write that was under way while the bucket was emptied may be gone with the rest. If its record lands after a new store was made, that store needs a repair. Buffered writes are taken until the node notices.
Putting the store's id into every record was not done: it would let readers refuse such a record, but the write would have been acknowledged all the same.

**Tried against the fix.** One reply that held another store's identity ended a healthy node, with its buffered writes. Now a second read must agree: TestOneReplyWithAnotherIdentityStopsNoNode.
Writes go on while either `store` or the witness is left, with or without the checkpoint: TestEitherCopyOfTheIdentityConfirmsTheStore.

**Test of what is left.** `TestBugAWriteThatIsUnderWayWhileTheBucketIsEmptiedIsNotAcknowledged` is marked. A look after the record would only move the moment, since the bucket may be emptied just after any look.

**Why no fix is possible.** In one history the bucket is emptied just after the writer's last request has been answered, and in the other it is left alone. The writer has seen the same in both. It must acknowledge in the second, and so does in the first.
