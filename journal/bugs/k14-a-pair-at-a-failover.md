# K14: a pair's answers are inexact at a failover

Status: limit

**Found by** a reading of the journal and the manual.

**How it showed.** A sample depended on the query's range, `count_over_time` was off by one or more, and with unequal intervals `rate` was a tenth too low.

**Cause.** The choice between the servers saw only the range.

**Fix.** It sees [the points on both sides](../sender-rules.md). A server that scrapes much more often is used alone.

**What is left.** These cases remain.

- At a failover to a slower server, PromQL extrapolates too little: 9.55 for 10. One Prometheus does the same when its interval is changed. Making up samples would mend it, but only for windows of a known width.
- Two servers scrape at different moments, so a window with a failover can have one sample more or less.
- Unrelated counters that are less than a scrape or two apart look like one counter that two clocks read. The step between them counts. The other way round, a shared counter with equal bursts in a row can look like two, and gain or lose one of them.
- While a server that has just returned has the newest sample, only its own gap says what the other should have. An unrelated counter that lies within half of what it counted in that gap looks like the same one, until the other server's next scrape.
  That put `irate` far off at the last sample of 15 in 5,000 histories, by remote read too. A shared counter with a burst in that step has the same samples.
- If neither server has samples on both sides of a failover, the step between unrelated counters looks like a burst while both were down. It counts. Bridging it [erased real bursts](samples-2-a-burst-between-two-servers.md).
- A shifted counter is not near zero, where PromQL stops extrapolating. So there a graph can differ a little from an instant query.

**Why no fix is possible.** Server a's last sample of a counter is 1,000,000, and b's first, one scrape later, is 2,000,000. If they scraped one target, which had a burst, `increase` must have that million.
If each scraped itself, it must not. The samples are the same. Counters that are a scrape apart, or bursts in a row, are alike in the same way.
At a failover to a slower server, a true rate conflicts with P47: the samples that are left are those of one Prometheus whose interval was changed, and Prometheus answers 9.55 for those.

**What Pail says.** A function of a counter warns of a step between two servers if neither has samples on both sides of it. That includes a lone server whose replica label changes.

**Test.** `TestBugARateHoldsAtAFailoverToASlowerServer`, `TestBugAnUnrelatedCounterThatIsNearAddsNothingAsItsServerReturns` and `TestBugUnrelatedCountersOfServersThatNeverRanTogetherDoNotLeap`.

**Cost.** Such series are read twice. [Five rules for several senders](../sender-rules.md) has the figures.
