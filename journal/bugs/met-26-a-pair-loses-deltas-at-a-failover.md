# MET-26: a pair loses deltas at a failover

Status: fixed

**Found by** a model that tested the fix of [MET-25](met-25-a-pairs-deltas-get-the-wrong-intervals.md).

**How it showed.** Two collectors with a replica label relayed the same deltas, and one had outages. If the sender left out its quiet intervals, `increase` was off in 12 of 50 histories, by up to 21%.
With three workers it was off in 22, by up to 26%. At 872a33df those were 3 and 6, so the [rules for a pair](../sender-rules.md) had made it worse.

**Cause.** The second server's sample was taken only if the spacings said that a scrape was missing. Such deltas have no even spacing.

**Fix.** A delta is also taken if neither of its chosen neighbours can have counted the same events: their intervals do not overlap [on one clock](sides-3-a-pairs-short-deltas-count-twice.md), or its own server has sent that neighbour too. None of the 100 histories is off now.
Servers that each make deltas of their own, at different moments, still go by the spacings. A failover can then count one delta more or less, as in [K14](k14-a-pair-at-a-failover.md). [sides-1](sides-1-a-rolling-restart-loses-deltas.md) and [sides-2](sides-2-a-delta-over-failed-scrapes-counts-twice.md) have the cases that are left.

**Test.** `TestAPairThatRelaysTheSameDeltasLosesNoneAtAFailover`.

**Cost.** A few binary searches for each delta of a second server. It was not measured.
