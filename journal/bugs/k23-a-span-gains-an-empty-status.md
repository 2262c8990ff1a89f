# K23: a span without a status comes back with an empty one

Status: limit

**Found by** reading the journal, which admitted it.

**How it shows.** Every span of an answer has a status, which is empty if none was sent. OTLP gives both the same meaning, but P32 says that each field comes back as it went in.
A trace of over 65,536 resources can also list one of them twice, with some of its spans each time. No span is lost or changed by that.

**Cause.** A block has a column for the code and one for the message, and nothing for the presence of the status. The reply forgets its resources at 65,536, to bound its memory.

**Why no fix is possible** for the spans that are stored: with and without an empty status they have the same bytes. To leave every empty status out would change the spans of the Collector, which sends one.

**Attempt** for new spans. One without a status got a mark among its other fields, which its identity ignored and its reply obeyed. The test below then passed.
But 872a33df compares those fields as bytes. On real processes it stored a span, the new build got the same request again, and 872a33df then showed two spans, as it would in a rolling upgrade or after a rollback. Without the mark it showed one.
A span that counts twice is worse than an empty status, so the mark was taken out. Nothing was tried for the repeated resource.

**Test.** `TestBugASpanWithoutAStatusComesBackWithoutOne` in internal/traces.
