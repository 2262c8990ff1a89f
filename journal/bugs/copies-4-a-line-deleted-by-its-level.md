# copies-4: a line that is deleted by its level comes back from its other copy

Status: open

**Found by** a model that tested the fixes of logs, traces and the page.

**How it shows.** A push with `severity_number` is retried across the upgrade from b2bf69e, so its copies have two levels. A deletion by one level leaves the other copy.

**Cause.** The fix of [lines-4](lines-4-a-deleted-line-comes-back.md) knows only of numbered names, and of copies under one key.

**Fix.** None was tried.

**Test.** `TestBugALineThatIsDeletedByItsLevelLeavesItsOtherCopyToo` in internal/logs.
