# LOG-7: a large trace was acknowledged, could not be read, and failed the searches near it

Status: limit

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** 34 spans of 4 MiB with one start got 422. So did 40,000 ordinary spans on a node of 1 GiB, one span with 900,000 events, and any search in which such a trace was the best of its shard.

**Cause.** A shard and the front end each held whole traces, and the reply was built whole besides.

**Fix.** A query that passes a limit is run again for outlines: the start, size and a keyed hash of each span. Only the winners of a search are kept.
The spans are then fetched by hash, a page to a query, as the reply is written. A page that passes a limit is halved. Since spans never change, later snapshots give
exactly the outline's spans, and a write is never half seen. The largest span is tried first, so a node that is too small for it still says 422. A later failure cuts the connection.
The encoders go through tags and events one at a time, so those are no longer charged for each.

**Tests.** `TestAnAcknowledgedTraceCanBeRead`, `TestASearchIsNotRefusedForATraceOutsideItsAnswer`, `TestAnAnswerInPages...`, and with a real node of 512 MiB `TestLargeTracesAreReadBackFromASmallNode`. `TestShortQueriesCannotMakeMuchFromLittle` expected 422 for a span of 200,001 events, and now expects all of them from the same node of 256 MiB.

**Cost.** Answers that fitted before take the same path. A paged one reads a trace's row groups again for each page that overlaps them in time. Nodes have two new verbs, which an older node refuses.

**When the outline is too large.** It takes 76 bytes a span, so a node of 256 MiB refused 260,000 spans, and the search that had them in its answer. Such a query is now run a third time, for a survey (`traces/scan/survey.go`).
In one snapshot, the shard goes over the trace again and again, each time holding only the next 131,072 spans. It replies with sections of 32,768: their bounds, and an XOR sketch of their hashes. All sketches together take 1 MiB, however many spans there are.
Later queries outline one section each. The sketch tells which of its spans came after the snapshot, and those are left out, so a write is still never half seen. If it cannot tell, or a span has expired, the connection is cut.
The numbers of a trace's processes are now forgotten after 65,536, since nothing else bounds that map.

`TestATraceOfVeryManySpansIsReadBackFromASmallNode` (large) and `TestAnAnswerInSectionsIsTheWholeAnswerOfOneSnapshot` were seen to fail without it. `TestTheSectionsOfASurveyAreTheOutlineOfItsSnapshot` and `TestASketchGivesExactlyItsSetOrSaysThatItCannot` test its parts.
Run once by hand, a node of 256 MiB returned 1,500,000 spans that start together, in 140 s on two shared cores.

Its cost: two more verbs, which an older node refuses. Time grows with the square of the spans that start together, and the survey must end within a query's two minutes.
By calculation, a sketch tells about two late spans for each cell of a row: some 9,000 in each section of a trace of 300,000, and about 20 for each trace when an answer has 2,000. Beyond that the client must ask again.

**Not taken.** Outlines paged by range of hash without a sketch: each page would be of another snapshot, and blocks do not record which write a span came from.

**Tried against the fix.** On a node of 256 MiB, 60 clients that do not read and then 8 that do asked for a span of 900,000 events, and for 60,000 spans. Each reply to the 8 was whole, and the node's peak was 207 MiB.

Seeds 1900134 and 2900220 of the simulation then showed a node that cut off every search, where it should have said 422. On a tiny node the outline and the largest span fitted, and a later page of one span did not. No survey was involved.
A limit that is passed before any of the reply has been sent, which for JSON is its first 64 KiB, now gives its 422. `TestAPageThatPassesALimitBeforeAnythingIsSentGetsItsStatus` was seen to fail without that. Later in a reply, the connection is still cut.

A client of HTTP/1.0, as some proxies are, took a cut protobuf reply for a whole trace: that protocol ends a reply by closing the connection, and any number of pages is a valid message.
Such a reply now ends with a byte that makes it malformed. `TestACutReplyIsMalformedForAClientOfHTTP10` was seen to fail without that.

For 50 s, two clients read about 100,000 spans of three traces in sections, by search and by ids, while writes, retries, flushes and merges went on. In all 47 answers each write was whole or absent, and none that had been acknowledged before was absent.

**What is left.** A trace that is read in sections is cut off if more spans arrive in one section than its sketch can tell, and one with over a million spans of one start may pass the two minutes of a query. `TestBugAHugeTraceCanBeReadWhileManyOfItsSpansArrive` in internal/traces shows the first.
No further fix was tried. It would take holding one snapshot for as long as a client cares to read.
