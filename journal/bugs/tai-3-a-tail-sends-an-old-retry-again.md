# TAI-3: a live tail may send a line again when its write is retried much later

Status: open

**How it shows.** The retry is flushed before the tail reads it, and the tail has sent over 131,072 groups since the first copy. The line comes twice, against P50 and P114. Queries count it once.

**Cause.** A shard cannot look for the first copy in blocks that may hold the retry itself, since a block does not say which commit brought a row.

**Tried.** The tail and the client remember their last groups, which covers all but this case. Remembering more only moves the limit. A whole fix needs the same new format as TAI-2.

**Test.** `TestBugFollowerLeavesOutAFlushedRetryOfALineFromLongAgo` in internal/logs/logql.
