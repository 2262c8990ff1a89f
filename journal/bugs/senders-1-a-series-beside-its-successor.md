# senders-1: a healthy pair shows a series beside its successor

Status: partly fixed

**Found by** a model that tested senders and connectors.

**How it showed.** When a label of an info series changed, `count` was 2 until both servers had scraped, and every graph of a join over that time failed.

**Cause.** A series ended at the last server's marker, and its successor began at the first server's sample.

**Fix.** If both mark the series, it ends at the marker of the server in use. An older test demanded the later marker. It now demands this one, as `TestASeriesOfAPairIsStaleUnlessTheOtherServerGoesOnWithIt`.

**What is left.** A query in the seconds before the second server's marker has arrived still shows both. The series' points are then the same whether it has ended or only the first server has lost its target, and in the second case there must be no gap.

**Test.** `TestAHealthyPairNeverShowsASeriesBesideItsSuccessor`. The rest is `TestBugASeriesOfAHealthyPairEndsBeforeTheSecondServerHasScraped`.

**Cost.** If both servers fail one scrape each, the hole is now a whole interval, where it was only the time in which both had failed. A tester counted 23 of 1,044 random steps, against 17. Such series are read twice. [Five rules for several senders](../sender-rules.md) has the figures.
