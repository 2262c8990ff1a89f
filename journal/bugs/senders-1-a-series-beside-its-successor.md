# senders-1: a healthy pair shows a series beside its successor

Status: limit

**Found by** a model that tested senders and connectors.

**How it showed.** When a label of an info series changed, `count` was 2 until both servers had scraped, and every graph of a join over that time failed.

**Cause.** A series ended at the last server's marker, and its successor began at the first server's sample.

**Fix.** If both mark the series, it ends at the marker of the server in use. An older test demanded the later marker. It now demands this one, as `TestASeriesOfAPairIsStaleUnlessTheOtherServerGoesOnWithIt`.

**What is left.** A query in the seconds before the second server's marker has arrived still shows both.

**Why no fix is possible.** Server a has just marked a series and begun another, and b has not scraped yet.

1. The target has changed a label. `count` must be 1.
2. Only a has lost the first series' target, and has found a new target with the second. b will go on with both. `count` must be 2, or the first has a gap, against P116.

Until b's next scrape arrives, Pail holds the same points of both series.

**Test.** `TestAHealthyPairNeverShowsASeriesBesideItsSuccessor`. The rest is `TestBugASeriesOfAHealthyPairEndsBeforeTheSecondServerHasScraped`.

**Cost.** [MET-16](met-16-a-longer-hole-when-both-servers-fail.md). Such series are read twice. [Five rules for several senders](../sender-rules.md) has the figures.
