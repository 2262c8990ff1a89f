# W62: an alert's end was never sent after a day's outage

Status: fixed

**Found by** a review of what the manual and the journal admit.

**How it showed.** An end that no Alertmanager had taken for a day was dropped. The alert had expired long before.

**Cause.** Ends were given up, and so are deleted groups.

**Fix.** An end is retried until some Alertmanager has it. An edit forgets a deleted group only once its record has nothing left to send.

**Test.** `TestAnEndIsSentAfterAlertmanagerWasDownForADay` and `TestAGroupThatWasDeletedADayAgoResolvesItsAlert`.

**Cost.** Such ends stay in the record. An edit reads the records of up to 256 groups that were deleted over a day before.
