# operator-14: on a copy, a deletion was gone while a segment had its rows

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** `--list` said that the bytes had left, and the password was in `segments/`.

**Cause.** Segments were told from later ones by their dates, which a copy renews.

**Fix.** If `store` is newer than the deletion, the bucket may have been copied or restored. Then all segments from before the node's start, or the last rebuild, count too.

**Test.** `TestOnACopyADeletionIsNotGoneWhileASegmentHasItsRows`.

**Cost.** One more get for each survey. On such a store, a node that has just started doubts the older deletions for a minute or so. A restore that leaves `store` untouched and needs no rebuild still goes by the dates.
