# K48: on `file://`, a paused process blocks the key that it is replacing

Status: fixed

**Found by** a model that read the journal and the manual against the promises.

**How it shows.** While a process is stopped between checking a key and replacing it, no other can write that key. If it is the checkpoint, compaction waits.

**Cause.** A file system has no conditional rename, so the two steps are made under a lock.

**Fix.** Each change is a rename into or out of a folder that its process has claimed. After a second or [more](windows-5-puts-fence-one-another.md), another process removes that claim, and the woken one's rename fails.
The lock is now a shared one, and keeps out only 872a33df.

**Cost.** Six more calls to the file system for each replacement or deletion. On a disk too full for a folder, and beside a paused process of 872a33df, the lock still holds others up.

**Tests.** internal/store/bucket: `TestAProcessThatIsPausedAmidAPutHoldsUpNoOther`, which was marked, `TestAProcessThatWakesAmidAChangeUndoesNoLaterOne` and `TestAHoldAndTheLockOfAnEarlierReleaseExcludeEachOther`.
