# W62: an alert's end was never sent after a day's outage

Status: partly fixed

**Found by** a review of what the manual and the journal admit.

**How it showed.** An end that no Alertmanager had taken for a day was dropped. The alert had expired long before.

**Cause.** Ends were given up, and so are deleted groups.

**Fix.** An end is retried until some Alertmanager has it.

**What is left.** A group's alerts are not resolved if no node runs for a day after its deletion, and the tenant's rules are edited again before one does. No fix was tried.

**Test.** `TestAnEndIsSentAfterAlertmanagerWasDownForADay`, and `TestBugAGroupThatWasDeletedADayAgoResolvesItsAlert` for the rest.

**Cost.** Such ends stay in the record.
