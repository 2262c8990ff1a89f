# restores-2: a restore takes an old prefix that its source does not know

Status: limit

**Found by** reading the fix of [restores-1](restores-1-a-frozen-nodes-record.md).

**How it shows.** A restore does not refuse these emptied prefixes, and a frozen node that wakes there can delete restored rows:

1. The old store's, by another name of its server than any backup or restore was given.
2. The one from which a sync tool copied a store, when that copy is salvaged, unless the store was itself made by a restore.
3. One to which a backup of the same store was restored before, as in a drill.

**Cause.** An emptied prefix shows nothing of its past, so the source must name it, and two URLs cannot show that they lead to one server.

**Options.** None was built. Each node could store its URL when it starts. That would narrow the first and the second, for a request in every start, but not for stores that are copied before such a node has run.
For the third, a restore would have to write to its source. That may be read-only, and a salvage promises to leave it alone.

**Workaround.** Restore to a prefix that no node has ever used, or end the nodes that have used it.

**Test.** None. `TestURLsHaveOnePlaceOnlyIfTheyNameOnePrefix` shows which URLs count as one.
