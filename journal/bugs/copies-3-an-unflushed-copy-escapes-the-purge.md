# copies-3: an older copy that is not flushed yet escapes a purge by `flags_2`

Status: open

**Found by** a model that tested the fixes of logs, traces and the page.

**How it shows.** During the upgrade, a write goes to a new node and is flushed, and its retry goes to an ingester of 872a33df. A deletion by `flags_2` before the next flush leaves the line.

**Cause.** The fix of [lines-4](lines-4-a-deleted-line-comes-back.md) looks for copies only in blocks.

**Fix.** None was tried. Such a purge could wait until the commits from before the deletion are flushed.
That would not reach a retry that comes to the old ingester after the purge. It stores the same bytes for that as for a write that never had the attribute, and one must go while the other stays.

**Test.** `TestBugAPurgeReachesAnOlderCopyThatIsNotFlushedYet` in internal/logs.
