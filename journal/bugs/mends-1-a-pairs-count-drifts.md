# mends-1: a pair's count drifts by more than one

Status: fixed

**Found by** a model that tested the fixes to metrics.

**How it showed.** Two servers scraped half an interval apart, and one kept failing. `count_over_time(m[30m])` was 122 or 123 for 120 in 9 of 100 series.

With scrapes up to 300 ms late it was 110 to 120, and 131 to 141 in 872a33df.

**Cause.** A first fix of [series-9](series-9-a-later-failover-drops-an-earlier-sample.md) forgot a surplus of samples, so those added up.
And a server's interval was taken to be its longest spacing, so with late scrapes a sample was left out at both ends of a gap.

**Fix.** That fix is undone. Where spacings differ only by jitter, the interval is their mean, and each decision at a failover allows for the jitter.

**Test.** `TestFrequentFailoversDoNotAddUpInACount` and `TestLateScrapesDoNotAddUpInACount`.

**Cost.** At a failover, a spacing can pass one and a half scrapes by the servers' jitter.
