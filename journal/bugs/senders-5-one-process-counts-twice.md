# senders-5: one process counts twice when a Collector varies its attributes

Status: partly fixed

**Found by** a model that tested senders and connectors.

**How it showed.** One export lacked an attribute, and sums were doubled for five minutes. Through two Collectors that each add their own, they were doubled for good.

**Cause.** Each set of attributes is a sender, and any two whose points interleaved were taken to run side by side.

**Fix.** Points that come just in another sender's missed turns follow it, in the same series.

**What is left.** A process that goes through two Collectors by turns still counts twice. Two processes that began together, count alike and export half an interval apart send the very same points, and must count twice.

**Test.** `TestAProcessCountsOnceThoughSomeOfItsExportsLackAnAttribute`. The rest is `TestBugAProcessThatGoesThroughTwoCollectorsByTurnsCountsOnce`.

**Cost.** Such series are read twice. [Five rules for several senders](../sender-rules.md) has the figures.
