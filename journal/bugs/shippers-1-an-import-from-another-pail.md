# shippers-1, shippers-2, shippers-3, shippers-12: an import from another Pail stored what a query shows

Status: fixed

**Found by** a model that tested senders and connectors.

- A sender that once overlapped its successor counted twice for five minutes at each edge of that window.
- A pair was imported as one series, so an `increase` of 600 became 902,091 at a failover.
- Colliding senders that wrote to both stores counted twice.
- A ratio was empty if only one of them had its numerator.

**Cause.** Remote read joins a pair, and labels OTLP senders only where they collide. The import stored those labels as ordinary ones.

**Fix.** The import adds a matcher that every series passes, `__as_sent__=~".*"`. Pail then gives each sender's points as they are stored, with reserved labels for its id, its scope and its start.
The decoder takes those for the series' source, as it does a replica label. So the target holds what the source does.

A first fix worked out from ordinary replies which senders needed their ids. That went wrong in four ways: [series-6](series-6-an-import-joins-senders-that-take-turns.md), [series-7](series-7-an-import-hides-a-recorded-label.md),
[MET-22](met-22-an-import-doubles-a-sender-that-resumes.md) and [connect-1](connect-1-an-import-takes-a-restart-for-an-overlap.md).

**Test.** `TestACopyOfWhatWasSentHasTheSameAnswers`, and `TestAnImportFromAnotherPailKeepsItsSendersApart` in cmd/pail.

**Cost.** A pair has twice the samples, and a sender whose start moves has a series in the reply for each point. Both stores must be upgraded first, or an import of OTLP series fails.
What earlier imports stored stays as it is.
