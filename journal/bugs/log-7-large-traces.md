# LOG-7: a large trace was acknowledged, could not be read, and failed the searches near it

Status: partly fixed

**How it showed.** 34 spans of 4 MiB with one start got 422. So did 40,000 ordinary spans on a node of 1 GiB, one span with 900,000 events, and any search in which such a trace was the best of its shard.

**Cause.** A shard and the front end each held whole traces, and the reply was built whole besides.

**Fix.** A query that passes a limit is run again for outlines: the start, size and a keyed hash of each span. Only the winners of a search are kept.
The spans are then fetched by hash, a page to a query, as the reply is written. A page that passes a limit is halved. Since spans never change, later snapshots give
exactly the outline's spans, and a write is never half seen. The largest span is tried first, so a node that is too small for it still says 422. A later failure cuts the connection.
The encoders go through tags and events one at a time, so those are no longer charged for each.

**Tests.** `TestAnAcknowledgedTraceCanBeRead`, `TestASearchIsNotRefusedForATraceOutsideItsAnswer`, `TestAnAnswerInPages...`, and with a real node of 512 MiB `TestLargeTracesAreReadBackFromASmallNode`. `TestShortQueriesCannotMakeMuchFromLittle` expected 422 for a span of 200,001 events, and now expects all of them from the same node of 256 MiB.

**Cost.** Answers that fitted before take the same path. A paged one reads a trace's row groups again for each page that overlaps them in time. Nodes have two new verbs, which an older node refuses.

**What is left.** The outline must fit in a query, at 76 bytes a span: about 400,000 spans on a node of 512 MiB, and 3.5 million on one of 4 GiB. Beyond that the answer is 422 with the limit's name, and `start` and `end` read a part.
Spans that all start together cannot be read in parts. A node of 256 MiB refused 260,000 of them, and so the search that had them in its answer.
`TestBugATraceOfVeryManySpansIsReadBackFromASmallNode` shows it. The outline is what keeps all pages to one snapshot, so it cannot itself be read in pages by later queries.

**Tried against the fix.** On a node of 256 MiB, 60 clients that do not read and then 8 that do asked for a span of 900,000 events, and for 60,000 spans. Each reply to the 8 was whole, and the node's peak was 207 MiB.
