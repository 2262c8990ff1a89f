# MET-21: three rare histories break the rules for several senders

Status: open

**Found by** 1,500 random histories for each test of [the five rules](../sender-rules.md).

**How it showed.** In seed 857 an `increase` of deltas is 12,945, where the bound is 10,933. In seed 862 the `increase` of a counter that a pair shares is off by 8%. Seed 1445 has 124 samples for 120 of a target that sets its own timestamps.

**Cause.** Not known. The three may have different causes.

**Fix.** There was no time to try one.

**Test.** `TestBugThreeRareHistoriesKeepToTheRules`.
