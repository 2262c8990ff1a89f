# mends-1: a pair's count drifts by more than one

Status: partly fixed

**Found by** a model that tested the fixes to metrics.

**How it showed.** Two servers scraped half an interval apart, and one kept failing. `count_over_time(m[30m])` was 122 or 123 for 120 in 9 of 100 series.

**Cause.** The fix of [series-9](series-9-a-later-failover-drops-an-earlier-sample.md) forgot a surplus of samples, so those added up.

**Fix.** That fix is undone.

**What is left.** If scrapes are up to 300 ms late, the count is 110 to 120. That is older. The likely cause is that `thin` rounds the interval to 100 ms. There was no time to try a fix.

**Test.** `TestFrequentFailoversDoNotAddUpInACount`. The rest is `TestBugAPairsCountDriftsWhenScrapesAreLate` in lab/bugs.

**Cost.** series-9 is open again.
