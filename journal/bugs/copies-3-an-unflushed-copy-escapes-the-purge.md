# copies-3: an older copy that is not flushed yet escapes a purge by `flags_2`

Status: fixed

**Found by** a model that tested the fixes of logs, traces and the page.

**How it shows.** During the upgrade, a write goes to a new node and is flushed, and its retry goes to an ingester of 872a33df. A deletion by `flags_2` before the next flush leaves the line.

**Cause.** The fix of [lines-4](lines-4-a-deleted-line-comes-back.md) looks for copies only in blocks.

**Attempt.** Purges of logs waited until the commits from before the last deletion were flushed. On real nodes that mended the case above. But when the retry came to the old ingester after the purge, the line still showed.
And a steady run of deletions would put all purges off, since the checkpoint does not say in which epoch each was made. It was not kept.

**Why no fix was possible** for that later retry. The old ingester stores the same bytes for it as for a write that never had the attribute, and one must go while the other stays.

**Fix.** [Format 5](../format-version.md#format-5) is raised with all older nodes stopped, so no old ingester can store a copy after a new one has. The marked test staged that, and is gone.

**Test.** `TestNewNodesWriteNothingWhileOldOnesRunAndThenShutThemOut` in internal/store/migrate.
