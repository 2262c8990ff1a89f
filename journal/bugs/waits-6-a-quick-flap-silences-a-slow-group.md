# waits-6: a bucket that flaps quickly keeps a slow group waiting for senders

Status: fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** The bucket was down for 12 s and up for 8 s, again and again. An alert on a mean, in a group of 1 minute, did not page until that was over. 872a33df pages after 73 s. The fix of [rules-5](rules-5-an-outage-paged-for-rows-on-their-way.md) caused it, and that of [runbook-10](runbook-10-a-flapping-bucket-silenced-rules.md) does not reach it.

**Cause.** Signs of trouble under 10 s apart count as one outage, and only a rule's own commit ends that. So next to none of the time in which the store took writes counts.

**Fix.** There are two parts.

- For 50 s after any sign of trouble, a node that has committed nothing for 2 s makes a strong read and commits a line of no group. So it knows when the store works, however slow its groups are.
- Signs can still mislead, so the wait has a bound that rests on none of them. A group's state adds up for how long it has had respites without a break. From 6 minutes on, its replays ignore them, and so does each evaluation that is 6 minutes old. An alert that such an evaluation starts gets `pail_doubt`. The sum is committed, so no restart or takeover begins it anew.

The longest time between two commits does not count. Otherwise a long outage just after a short one would use up the bound, and page for all that it had held up.
At first each such time counted as a minute at most, but a bucket that was up for 5 s in every 2 minutes then held an alert for 15.
A rule that is always behind is never replayed, so after an hour no evaluation waits at all. To do that after 6 minutes [paged falsely](bounds-1-the-bound-paged-falsely.md).

**Test.** `TestAStoreThatFlapsQuicklyHoldsASlowGroupUpOnlyBriefly`, `TestNoSignsOfOutagesHoldAnAlertUpForOverTheLongestWait` and `TestOneLongOutageDoesNotUseUpTheLongestWait`.

**Cost.** Up to one small commit every 2 s for each query node, while the store is in trouble. Past those bounds, rows that are held up can start and end alerts, as in 872a33df. Within them, an alert that 872a33df sends at once can be over 6 minutes late.
