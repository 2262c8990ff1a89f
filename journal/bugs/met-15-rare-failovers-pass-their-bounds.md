# MET-15: two failovers in a thousand histories pass the bounds of hazard 37

Status: open

**Found by** running that test with 1,000 seeds after [the choice between servers was rewritten](../sender-rules.md). It is a regression: 872a33df passes all 1,000.

**How it showed.** Seeds 428 and 860 have a gap of over one and a half scrapes in which a server had scraped.

**Cause.** 872a33df chose within each query's range, so it could drop a sample at the range's edge, or take the one server that had missed nothing there. That made graphs and instant queries differ.
Servers that scrape half an interval apart can now leave only the choice between a gap that jitter makes a few milliseconds too long, and two samples too many. The gap is chosen.

**Fix.** Two changes took it from 4 in 260 to 2 in 1,000. A steady counter is bridged if the clocks differ by half a scrape, and both samples at a failover are tried before the gap is allowed.

**Test.** `TestBugRareFailoversKeepToTheBoundsOfHazard37`.

**Cost.** None.
