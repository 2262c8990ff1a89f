# runbook-10: while the bucket flapped, rules waited for senders for good

Status: fixed

**Found by** a model that tested the runbook.

**How it showed.** The bucket was down for 30 s and up for 20 s, again and again. Alerts with `for` and recording rules stopped until that was over. The fix of [rules-5](rules-5-an-outage-paged-for-rows-on-their-way.md) caused it.

**Cause.** Each outage made the first one longer, and began its wait anew.

**Fix.** Each has its own wait, and all time in which the store takes writes counts towards that.

**Test.** `TestAStoreThatFlapsHoldsNoRuleUpForGood`.

**Cost.** None.
