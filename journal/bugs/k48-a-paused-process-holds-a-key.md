# K48: on `file://`, a paused process blocks the key that it is replacing

Status: open

**Found by** a model that read the journal and the manual against the promises.

**How it shows.** While a process is stopped between checking a key and replacing it, no other can write that key. If it is the checkpoint, compaction waits.

**Cause.** A file system has no conditional rename, so the two steps are made under a lock.

**Fix.** None was tried. Taking the lock away would let the woken process overwrite a newer object.

**Test.** internal/store/bucket: `TestBugAProcessThatIsPausedAmidAPutHoldsUpNoOther`.
