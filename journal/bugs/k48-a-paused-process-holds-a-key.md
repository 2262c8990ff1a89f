# K48: on `file://`, a paused process blocks the key that it is replacing

Status: limit

**Found by** a model that read the journal and the manual against the promises.

**How it shows.** While a process is stopped between checking a key and replacing it, no other can write that key. If it is the checkpoint, compaction waits.

**Cause.** A file system has no conditional rename, so the two steps are made under a lock.

**Attempt.** Taking the lock away would let the woken process overwrite a newer object. So each change became a rename into or out of a folder that its process had claimed, and another removed that claim after a second.
That passed the marked test, and lost nothing in 139 pauses of real processes. But no wait suits both a paused process and a slow disk: see [windows-5](windows-5-puts-fence-one-another.md) and [seconds-1](seconds-1-a-put-of-places-ended-too-soon.md). It was undone.

**Test.** internal/store/bucket: `TestBugAProcessThatIsPausedAmidAPutHoldsUpNoOther`.
