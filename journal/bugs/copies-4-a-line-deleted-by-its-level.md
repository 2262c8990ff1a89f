# copies-4: a line that is deleted by its level comes back from its other copy

Status: limit

**Found by** a model that tested the fixes of logs, traces and the page.

**How it shows.** A push with `severity_number` is retried across the upgrade from b2bf69e, so its copies have two levels. A deletion by one level leaves the other copy.

**Cause.** The fix of [lines-4](lines-4-a-deleted-line-comes-back.md) knows only of numbered names, and of copies under one key.

**Attempt.** The purge took a level for one more name in which copies may differ, and cut every copy that does not outrank its own. To cut the better ones too would take lines that the preview has not counted.
That passed for two copies under one key, but the tester's script still failed. There b2bf69e's copy has the key of its write and the retry that of its stream, so it seems that a purge would have to search all of the service's blocks, its own among them.
Every deletion by level would pay for that, so the change was undone.

**Test.** `TestBugALineThatIsDeletedByItsLevelLeavesItsOtherCopyToo` in internal/logs.
