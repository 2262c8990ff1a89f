# K23: a span without a status comes back with an empty one

Status: open

**Found by** reading the journal, which admitted it.

**How it shows.** Every span of an answer has a status, which is empty if none was sent. OTLP gives both the same meaning, but P32 says that each field comes back as it went in.
A trace of over 65,536 resources can also list one of them twice, with some of its spans each time. No span is lost or changed by that.

**Cause.** A block has a column for the code and one for the message, and nothing for the presence of the status. The reply forgets its resources at 65,536, to bound its memory.

**Fix.** None was tried. For the spans that are stored, none is possible: with and without an empty status they have the same bytes. To leave every empty status out would change the spans of the Collector, which sends one.

**Test.** `TestBugASpanWithoutAStatusComesBackWithoutOne` in internal/traces.
