# waits-6: a bucket that flaps quickly keeps a slow group waiting for senders

Status: open

**Found by** a model that tested the fixes to rules.

**How it showed.** The bucket was down for 12 s and up for 8 s, again and again. An alert on a mean, in a group of 1 minute, did not page until that was over. 872a33df pages after 73 s. The fix of [rules-5](rules-5-an-outage-paged-for-rows-on-their-way.md) caused it, and that of [runbook-10](runbook-10-a-flapping-bucket-silenced-rules.md) does not reach it.

**Cause.** Signs of trouble under 10 s apart count as one outage, and only a rule's own commit ends that. So next to none of the time in which the store took writes counts.

**Fix.** None was tried. The wait stays, since without it every outage pages falsely. Clients' acknowledged writes could tell when the store is up.

**Test.** lab/bugs `TestBugAStoreThatFlapsQuicklyHoldsNoRuleUpForLong`.

**Cost.** None.
