# sides-2: a pair's delta over failed scrapes counts beside the other server's

Status: fixed

**Found by** a model that tested the fix of [MET-26](met-26-a-pair-loses-deltas-at-a-failover.md). 872a33df has it too.

**How it shows.** Two Collectors with a replica label scrape one counter and make deltas of it. One fails five scrapes, so its next delta covers them. The pair counts 650, and each server 600.

**Cause.** The other server's deltas fill what looks like a gap, and the long delta counts as well.

**Attempt.** A delta was left out if most of it lay within the next chosen one. The total was then right. But `rate` had no value while the first server was failing, though the other had scraped. So it was not kept.
Leaving out the long delta instead was not tried.

**Fix.** That attempt, as one rule: [Deltas go by their intervals](../sender-rules.md#deltas-go-by-their-intervals). While the first server fails, the pair's `rate` is then that server's own, which has no value until its long delta comes.

**Test.** `TestADeltaOverFailedScrapesCountsOnceBesideTheOtherServers`. It demands the exact total, and the first server's graph.
