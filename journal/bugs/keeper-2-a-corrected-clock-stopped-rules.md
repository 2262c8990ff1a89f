# keeper-2: a clock that was set back stopped rules

Status: fixed

**Found by** a model that tested wrong clocks.

**How it showed.** A node started an hour ahead, was set right, and recorded nothing. The fix of [rules-5](rules-5-an-outage-paged-for-rows-on-their-way.md) caused it.

**Cause.** The state had the end of the wait for senders, by the wrong clock.

**Fix.** That end is never over 50 s away.

**Test.** `TestAClockThatIsSetBackHoldsNeitherRulesNorEnds`.

**Cost.** None.
