# senders-5: one process counts twice when a Collector varies its attributes

Status: limit

**Found by** a model that tested senders and connectors.

**How it showed.** One export lacked an attribute, and sums were doubled for five minutes. Through two Collectors that each add their own, they were doubled for good.

**Cause.** Each set of attributes is a sender, and any two whose points interleaved were taken to run side by side.

**Fix.** Points that come just in another sender's missed turns follow it, in the same series.

**What is left.** A process that goes through two Collectors by turns still counts twice.

**Why no fix is possible.** These two histories send the same requests, byte for byte.

1. One process exports a gauge of 1 every 10 s. Two Collectors take the exports by turns, and add `host.name` a or b. Its `sum` must be 1.
2. Two processes with one `service.instance.id` have `host.name` a and b. Each exports a gauge of 1 every 20 s, 10 s after the other. P118 wants a `sum` of 2, and `TestSendersThatRunSideBySideAreKeptApart` holds Pail to that.

A counter's start time does not tell them apart either: forked workers inherit it to the nanosecond.

**What Pail says.** Every answer that tells senders apart by `otel_sender_id`, without being asked to, warns that they share an instance. The numbers are unchanged.

**Test.** `TestAProcessCountsOnceThoughSomeOfItsExportsLackAnAttribute`. The rest is `TestBugAProcessThatGoesThroughTwoCollectorsByTurnsCountsOnce`.

**Cost.** Such series are read twice. [Five rules for several senders](../sender-rules.md) has the figures.
