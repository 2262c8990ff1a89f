# page-5, page-7: lines did not link to their traces, and longer ids hid the one that was sought

Status: fixed

**Found by** a model that used the web page through faults.

**How it showed.** A line with `traceId`, `trace.id` or Spring's `[app,trace,span]` had no link. A search for `req-77` gave the newest 50 lines, all of `req-770` and the like.

**Fix.** The page knows those spellings, and a `traceparent`. Lines that have an id as a whole word, or as a field's value, are asked for apart, and come first.

**Test.** In web/test: "a line links to its trace, however it writes the trace's id" and "an id comes before the longer ones that begin with it".

**Cost.** One more query in a search for an id.
