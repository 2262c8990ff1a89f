# MET-15: two failovers in a thousand histories pass the bounds of hazard 37

Status: fixed

**Found by** running that test with 1,000 seeds after [the choice between servers was rewritten](../sender-rules.md). It is a regression: 872a33df passes all 1,000.

**How it showed.** Seeds 428 and 860 have a gap of over one and a half scrapes in which a server had scraped.

**Cause.** 872a33df chose within each query's range, so it could drop a sample at the range's edge, or take the one server that had missed nothing there. That made graphs and instant queries differ.
Servers that scrape half an interval apart could then leave only the choice between a gap that jitter makes a few milliseconds too long, and two samples too many. The gap was chosen.

**Fix.** A gap is never allowed. If a failover has no sample to spare, one of an earlier failover nearby is dropped instead. All 1,000 seeds pass.

**Test.** `TestRareFailoversKeepToTheBoundsOfHazard37`.

**Cost.** None.
