# ALE-60: a short removal from a paused group leaves no staleness marker if no node saw it

Status: fixed

**Found by** siege 10000586 of `internal/rules/oracle`. At 99 s an edit removes a rule and raises its group's offset. At 106 s another undoes both. With a node running, the series gets a marker at 99.1 s. With none until 110 s, its last sample stands until the next evaluation, at 153 s.

**Cause.** `endWhilePaused` goes by the text of the group's next row, and by then that has the rule again.

**Fix.** A rule's turn first ends it, if a text since its last result has removed it from a paused group (`Group.absence`). Followers do the same, and readers wait for that end.

**Test.** `TestAShortRemovalEndsASeriesThoughNoNodeSawIt`.

**Cost.** Such a rule's alerts end even if it is put back before any node has read the edit.
