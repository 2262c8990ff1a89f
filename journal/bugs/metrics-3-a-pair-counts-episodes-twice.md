# metrics-3: a healthy pair counts one sample too many for each episode

Status: fixed

**Found by** a model that tested metrics.

**How it showed.** Each server sent 40 episodes of two samples, and `count_over_time` was 120.

**Cause.** The time between two episodes was taken for a gap to fill.

**Fix.** Where a series ends or begins, the second server's sample is left out if the first has one within a scrape of it. Staleness markers count as scrapes when the interval is estimated.

**Test.** `TestAPairThatMissedNothingAnswersAsOneOfItsServers`.

**Cost.** Such series are read twice. [Five rules for several senders](../sender-rules.md) has the figures.
