# copies-1: a cut copy hid lines that pass a filter without having its text

Status: fixed

**Found by** a model that compared random queries of an upgraded cluster with those of another store. One search in about 3,000 showed a line without the names that only its retry had.

**How it showed.** `| json | user="ann"` passes a line that spells the name `\u0061nn`, and a row that has `user` as a label or as metadata. `|~ "(?i)disk"` passes a long s.
If all of a group's matching rows were such, the first copy to arrive or be met counted, not the fullest. After a deletion was lifted and the write sent again, searches and counts could then lack the lines that had come back, until a merge.

**Cause.** A scan ranks copies by the rows that no storage can rule out. It took those to be the lines with a clue's text, though storage also keeps every row of which the clue says nothing. So both copies had no rows, and tied.

**Fix.** The rank has the same exceptions as the clue.

**Test.** `TestACutGroupHidesNoLineThatPassesAFilterInAnotherSpelling`.
