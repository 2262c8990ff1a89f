# REA-3: one PromQL query took every query node to three times its memory

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** Three nodes of 512 MiB were asked one query of 127 kB, which adds 200 sums. One of the sums has a regular
expression of 5,000 values. Each node went to 1.3 to 1.6 GiB.

**Cause.** For every aggregation, every shard was sent the whole text, and compiled all of its regular expressions again. No scan paid for that.

**Fix.** A shard is sent only the aggregation's own text (`query.excerpt`). The aggregations that are sent never overlap, so a shard gets each byte
of a query once. Notes are moved back to their line and column in the whole query. And every scan pays, before it compiles, for the
regular expressions of its request: those of a selector, a listing, a query and `label_replace`.

**Tests.** `TestAPieceIsSentEachPartOfAQueryOnce` and `TestEveryScanPaysForWhatItCompiles` fail without the fix.
`TestAnAggregationIsCutOutOfItsQueryWithItsNotesInPlace` guards the cutting. On three real nodes, the query above now peaks at 138, 129 and 100 MiB, and is answered in 0.6 s.

**Cost.** The form of the request is the same, so nodes of both builds understand each other. A scan lexes its text once more, and parses its regular
expressions once more to count them. They now draw on the node's memory for each shard, at about 5 MB for 1,000 values of 25 bytes, so scans may wait for each other.

**A try that failed.** Counting them towards the query's own limit made a node of 256 MiB refuse an expression that it had answered. They are borrowed instead, and for no more than a scan can always wait for. So below about 640 MiB, the longest expressions are paid for only in part.

**What was not used.** Printing the aggregation from its syntax tree would lose the notes' positions. The parser's own end of an aggregation is
found by looking back for a parenthesis, which may be in a comment, so the end is taken from the tokens.

**Tried against the fix.** About 30,000 random queries, with comments, line breaks, quotes, dotted names and keywords as names, agreed with the engine on four shards.
One form did not: an aggregation inside another's parameter, as in `quantile(scalar(max(m @ end() + time())), m)`. The engine does not prepare parameters, and so
takes no notice of `@ end()` there, but it did once the aggregation stood alone. The answer then depended on the shards. Such an aggregation is no longer cut out, and so moves samples.
`TestOddlySpelledQueriesAreAnsweredAsByTheEngine` shows both.
