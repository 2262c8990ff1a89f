# MET-21: three rare histories break the rules for several senders

Status: fixed

**Found by** 1,500 random histories for each test of [the five rules](../sender-rules.md).

**How it showed.** In seed 857 an `increase` of deltas is 12,945, where the bound is 10,933. In seed 862 the `increase` of a counter that a pair shares is off by 8%. Seed 1445 has 124 samples for 120 of a target that sets its own timestamps.

**Cause and fix.** Each had its own.

- A process had been frozen for two minutes, and its next delta was taken to be as far off. So its chain was scaled up by 44%. Now no more is made up than about one of the chain's earlier intervals.
- A server's clock was behind, and it lacked the scrape that would have shown that. So the counters seemed unrelated, and a burst was bridged away. The step now counts if the other server saw it across a gap, at whose other end the two agree.
- By chance the median spacing was twice a short one, which was then taken for the interval. Now the other spacings must be multiples of it too.

More seeds found three more cases, which are mended too. One server's clock lagged where the two were compared. A server had a gap just after a reset that only the other saw. And a delta that was due in just a window's last millisecond was taken for left out, though it had come since.

Two other histories in 6,000 still fail the test of bursts. Their samples have a second reading, and they are [K14](k14-a-pair-at-a-failover.md) and [K15](k15-a-false-warning-of-two-senders.md).

**Test.** `TestRareHistoriesKeepToTheRules`.

**Cost.** Just after its interval has grown, a sender has the plain sum of its deltas.
